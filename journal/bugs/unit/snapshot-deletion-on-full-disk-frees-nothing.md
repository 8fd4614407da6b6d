# Snapshot deletion on full disk frees nothing

A model tester found it in 0.4.0.

**Trigger.** The snapshot of a partly written image is deleted while the disk is full.

**Symptom.** No space returns.

**Cause.** `CopyHome` frees a region only after it has copied all of it, and a block whose home was never written needs new space.

**Fix.** On a full disk, a copy frees the blocks whose home is allocated, and fills the holes with that space, or with the [spare area](../../decisions/layer-space.md). An image may be relocated while only that copy is unfinished.

**Cost.** None while there is space.

**Test.** `TestCopyOnAFullDiskFreesEveryPoolBlock`, `TestImageLeavesAUnitOnWhichItsCopyHomeIsPending`, and the script `snapshot_deletion_on_full_disk_frees_nothing`.
