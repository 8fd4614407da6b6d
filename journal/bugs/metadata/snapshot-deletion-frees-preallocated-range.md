# Snapshot deletion frees preallocated range (open)

A model tester found it in 0.4.0.

**Trigger.** Any snapshot of an image that was preallocated with NO_HOLE is deleted.

**Symptom.** Its unwritten extents are freed, so a write there can get `ENOSPC`.

**Cause.** `freeZeroExtents` cannot tell a preallocated extent from a discarded one.

**Test.** The script `snapshot_deletion_frees_preallocated_range`.
