# Corrupt block stalls snapshot cleanup

A model tester found it in 0.4.0.

**Trigger.** A block that was written after a snapshot is corrupt, with no intact copy.

**Symptom.** The snapshot's deletion frees nothing, and `status` names no image or offset.

**Cause.** The cleanup postpones only a lack of space, and repeats the same step after any other error.

**Fix.** A copy leaves only the corrupt block in the pool. The leader repeats that range last, and `status` names the image and those bytes, at most 256 MiB.

**Cost.** None without corruption.

**Test.** `TestCopyLeavesOnlyACorruptBlockInThePool`, and the script `corrupt_block_stalls_snapshot_cleanup`.
