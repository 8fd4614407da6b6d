# An interrupted resynchronization started again

**Found by** a model tester of the project's records.

**Symptom.** With a link that failed for 2 s of every 16 s, a resynchronization of 24 s never finished.

**Cause.** Only a secondary that had caught up had a checkpoint.

**Fix.** Every 2 s the primary flushes both stores, marks the ranges that remain as changed, and advances the checkpoint. The secondary's flush
counter proves that it still has the copied part, also after its own restart.

**Test.** `TestInterruptedResynchronizationContinuesOnlyOnTheSameDisk`.

**Cost.** One flush of each replica per 2 s.

**Rejected, and what remains.** A token in the secondary's state file would outlive a replaced store. A restart of the primary still compares all data
again, since the changed regions are not stored.
