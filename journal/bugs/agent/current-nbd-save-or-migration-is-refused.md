# Without libvirt, a current NBD save or a live migration was refused (partly open)

Found by a model tester of the agent's fixes. A live migration was refused once the log that its `exec:` command names had 16 KiB. So were a save in gzip, and a busy guest's save that `tar` or `cp` had moved.

**Cause.** [An earlier fix](copied-save-overwrites-later-files.md) takes every large file for a save, and refuses one whose time is not proven.

**Fix.** The target of an output redirection is no save, and nor is text with many spaces.
Counting only known magic numbers was rejected: an encrypted outdated save would join its live guest.

**Test.** `TestLiveNBDMigrationCanNameALog` in `test/agent`, and the script `current_nbd_save_or_migration_is_refused` with `--migrate`.

**What failed.** Reading the clock of a save in gzip [admitted outdated saves](gzip-save-overwrites-later-files.md), and was undone.

**What remains.** A moved save is refused if its guest wrote in the second of the save (the script's default and `--copy`, expected failures). With a time in whole seconds, or none, it
equals the save of a guest that continued and wrote in that second. A compressed save (`--gzip`, an expected failure), and a live migration that names a large file of binary data or certificates, need the `incoming` tag.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
