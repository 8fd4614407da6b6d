# A revert and an empty server disk promote a stale secondary (open)

A model tester showed this remainder of the [witnesses of in-sync sets](../../decisions/epoch-witnesses.md). Release 0.4.0 has it too.

**Trigger.** Two servers have an epoch. One is reverted, and the other returns with an empty disk while the primary is down.

**Symptom.** The stale secondary is promoted, and a guest reads an overwritten block. The servers stop when the primary returns.

**Cause.** `confirmEpoch` and `ExcludesRevert` count a server that has copied its log from the others as evidence that the log is complete.

**Test.** The script `revert_and_empty_disk_promote_stale_replica`.
