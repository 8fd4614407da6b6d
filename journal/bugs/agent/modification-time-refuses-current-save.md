# A current NBD save was refused for its modification time (partly open)

Found by a model tester of the fixes, as a regression of [the reported runs](copied-save-overwrites-later-files.md). After `virsh managedsave-define`, a compressed save did not start.

**Cause.** That command rewrites the header, and a compressed save was dated only by its file.

**Fix.** The hook reads the save's clock through the decompressor that libvirt's header names. The agent does not, since QEMU chooses the files that it would decompress.
The file's birth time was rejected: copying an outdated save over a newer one keeps it.

**Test.** `TestCompressedSaveHasItsClock`, and the script `modification_time_refuses_current_save`.

**Cost.** A restore decompresses its save twice.

**Still open** (`--lag`): a file server lags by less than a second, and dates the save before the last write. All four times then equal those of a guest
that continued and wrote within the second of its save. Admitting both would lose synced files, while the refusal loses nothing.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
