# Snapshot deletion frees preallocated range

A model tester found it in 0.4.0.

**Trigger.** Any snapshot of an image that was preallocated with NO_HOLE is deleted.

**Symptom.** Its unwritten extents are freed, so a write there can get `ENOSPC`.

**Cause.** `freeZeroExtents` cannot tell a preallocated extent from a discarded one.

**Fix.** From cluster version 8, a discard or a rollback records the extents that it leaves allocated, an allocation erases that record, and the cleanup frees only recorded ones.
A client sends an allocation to the server if it has discarded that range under a snapshot. After it has reopened the image, it no longer knows that (a known issue).

**Cost.** A row for each discarded range while a snapshot has it. Extents that only discards of under 1 MiB have emptied stay, as in a plain image.

**Test.** `TestSnapshotDeletionKeepsAllocationsThatNoDiscardFollows`, `TestAllocationAfterADiscardOutlastsTheSnapshot`, and the script `snapshot_deletion_frees_preallocated_range`.
