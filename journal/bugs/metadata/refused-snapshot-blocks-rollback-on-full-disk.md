# A refused snapshot blocks a rollback on a full disk

`TestFullSeeds` found it.

**Symptom.** An image had snapshots, and later extents on a unit that had never stored a layer. That unit's disk was full, so the next snapshot was refused. A rollback then began, and the image stayed unreadable until the disk had 16 MiB free.

**Cause.** The refused snapshot had given the image's head a handle on that unit. `BeginRollback` passed every handle on to the new head, whose row needed the unit's journal to be written first.

**Fix.** From cluster version 8, the new head gets no handle on a unit that has only plain extents of the image and no earlier layer.

**Cost.** In that case, `BeginRollback` scans the image's extents.

**Test.** `TestRollbackAfterARefusedSnapshotNeedsNoSpace` in `test/cluster`.
