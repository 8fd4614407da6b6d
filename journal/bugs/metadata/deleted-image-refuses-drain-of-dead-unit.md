# The drain of a dead unit was refused for the space of deleted images

A model tester of the server fixes found it in 3d95fd0, before any release had that commit. All images of a dead unit were deleted, but `unit drain` reported "no space left in the pool".

**Cause.** The [reclaim of such a file](pending-write-turns-enospc-into-hang.md) waits for the drain, and the drain counted the file's storage as data to copy.

**Fix.** From cluster version 6, the space check leaves out deleted files, on the unit itself and on those of running drains. A drain starts no relocation of them.
Reclaiming them before the check was rejected: if the drain is then refused, their blocks count as free, and the earlier hang returns.

**Test.** `TestDrainNeedsNoSpaceForDeletedFiles`, and the script `deleted_image_refuses_drain_of_dead_unit`.

**Cost.** None. The check is part of the state machine, so the refusal stays during an upgrade until the cluster has version 6. `unit remove` needs no drain there.
