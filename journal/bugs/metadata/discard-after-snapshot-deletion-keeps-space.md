# Discard after snapshot deletion keeps space (open)

A model tester found it in 0.4.0.

**Trigger.** An image keeps an old snapshot, and its guest discards data that only a deleted, later one had.

**Symptom.** The space returns only at the next deletion of a snapshot.

**Cause.** Only `endLayers` lowers `PlainFrom`, so a discard zeroes those extents and requests no cleanup.

**Test.** The script `discard_after_snapshot_deletion_keeps_space`.
