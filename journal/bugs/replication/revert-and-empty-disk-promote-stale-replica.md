# A revert and an empty server disk promoted a stale secondary

A model tester showed this remainder of the [witnesses of in-sync sets](../../decisions/epoch-witnesses.md). Release 0.4.0 has it too.

**Symptom.** Two servers had an epoch. One was reverted, and the other returned with an empty disk, or was removed, while the primary was down. The stale secondary was promoted, and a guest read an overwritten block.

**Cause.** The agreement of all servers counted one that had copied its log from the others, and missed one that had been removed.

**Fix.** A server that knows its disk to be empty or old stores that, and counts as silent until the leader has verified its log with over half of the replicas.
A removal without that evidence makes each pair wait for both of its replicas.

**Cost.** One commit, and one state write on each replica, when such a server returns. If half of the replicas are down then, no other pair fails over until one returns or is removed.

**Test.** `test/models/insync`, `TestLossOfTheOnlyServerWithAnEpochPromotesNoStaleSecondary`, and the script `revert_and_empty_disk_promote_stale_replica`.
