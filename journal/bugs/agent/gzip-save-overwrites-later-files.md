# An outdated NBD save in gzip overwrote later files

Found by a model tester of the agent's fixes, in an unreleased attempt to [admit current saves in gzip](current-nbd-save-or-migration-is-refused.md).

**Cause.** The agent read the last clock in the decompressed stream. In an archive of two saves, that was the newer one's. And the output of `gzip -c` is created in the second of the save
and stamped when gzip ends, so the writes of a continued guest counted as earlier. Each reconnection also decompressed the save again, which outlasted a `reconnect-delay` of 10 s.

**Fix.** The attempt is undone.

**Test.** `TestGzipNBDSaveIsRefused` in `test/agent`, and the script `gzip_save_overwrites_later_files` with and without `--archive`.

**Cost.** Without libvirt, a current save in gzip needs the export name `NAME//incoming`.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
