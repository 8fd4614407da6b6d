# Snapshot deletion on full disk frees nothing (open)

A model tester found it in 0.4.0.

**Trigger.** The snapshot of a partly written image is deleted while the disk is full.

**Symptom.** No space returns.

**Cause.** `CopyHome` frees a region only after it has copied all of it, and a block whose home was never written needs new space.

**Test.** The script `snapshot_deletion_on_full_disk_frees_nothing`.
