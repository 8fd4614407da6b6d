# A failed migration let an outdated NBD save be restored

Found by a model tester of the fixes, as a regression of [an earlier fix](unwritten-disk-refuses-current-save.md). A guest had a failed migration, was saved, wrote again, and lost its image. The save then overwrote those writes.

**Cause.** A barred writer's last write was ignored if it followed the start of any reported run. A failed destination reports one too.

**Fix.** No other run bounds that write. A run beside the last writer no longer starts the range of current saves, which also admitted outdated ones if that writer's host had crashed.

**Test.** `TestFailedDestinationsRunAdmitsNoOutdatedSave`, and the script `failed_migration_admits_outdated_save`.

**Cost.** The save of a migrated guest that has not written a disk is refused until its source's agent has reported.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
