# A partly failed discard was not mirrored

**Found by** a model tester of the core.

**Symptom.** A zeroing ended in a block that was corrupt on both replicas. A guest read zeros before that block, and after a failover the earlier
data.

**Cause.** The primary sent the changed part of a failed write, but not of a failed deallocation.

**Fix.** It sends the holes of the range, and its first and last block.

**Test.** `TestReplicasAgreeAfterAPartlyFailedDeallocation`.

**Cost.** None.
