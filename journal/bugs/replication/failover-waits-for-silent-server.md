# A failover waited for a silent server (partly open)

A model tester showed this cost of the [witnesses of in-sync sets](../../decisions/epoch-witnesses.md). Release 0.4.0 fails over in each case.

**Symptom.** One server was down. The primary of the only pair failed after another server had restarted, also with five servers. The pair served nothing until a silent node returned.

**Cause.** A new connection ended the evidence against a revert for good. Nothing used that four of five servers together have every committed entry.

**Fix.** Four of five count as all. After a new connection, the leader verifies its log with the replicas while they still answer.

**Cost.** One commit, and one state write on each replica, for each such connection.

**What stays open.** One of three servers is down, and so are over half of the replicas. The decision explains why some such case must wait.

**Test.** `TestFourOfFiveServersNeedNoWitnesses`, `TestVerifiedLogFailsOverWithHalfOfTheReplicas`, and the script `failover_waits_for_silent_server`. Its `--second-pair` is an expected failure.
