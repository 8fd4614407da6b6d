# Corrupt block stalls snapshot cleanup (open)

A model tester found it in 0.4.0.

**Trigger.** A block that was written after a snapshot is corrupt, with no intact copy.

**Symptom.** The snapshot's deletion frees nothing, and `status` names no image or offset.

**Cause.** The cleanup postpones only a lack of space, and repeats the same step after any other error.

**Test.** The script `corrupt_block_stalls_snapshot_cleanup`.
