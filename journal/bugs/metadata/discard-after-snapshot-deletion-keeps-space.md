# Discard after snapshot deletion keeps space

A model tester found it in 0.4.0.

**Trigger.** An image keeps an old snapshot, and its guest discards data that only a deleted, later one had.

**Symptom.** The space returns only at the next deletion of a snapshot.

**Cause.** Only `endLayers` lowers `PlainFrom`, so a discard zeroes those extents and requests no cleanup.

**Fix.** From cluster version 8, each cleanup [makes plain](../../decisions/layer-space.md) the extents that only the head sees.

**Cost.** Such a cleanup recalls those ranges.

**Test.** `TestDiscardFreesWhatOnlyADeletedSnapshotHasSeen`, and the script `discard_after_snapshot_deletion_keeps_space`.
