# A failover waited for a silent server (partly open)

A model tester showed this cost of the [witnesses of in-sync sets](../../decisions/epoch-witnesses.md). Release 0.4.0 fails over in each case.

**Symptom.** One server was down. The primary of the only pair failed after another server had restarted, also with five servers. The pair served nothing until a silent node returned.

**Cause.** A new connection ended the evidence against a revert for good. Nothing used that four of five servers together have every committed entry.

**Fix.** Four of five count as all. After a new connection, the leader verifies its log with the replicas while they still answer.

**Cost.** One commit, and one state write on each replica, for each such connection.

**What stays open.** One of three servers is down, and so are over half of the replicas. That wait is needed, given that a pair must fail over in the following run with only two failed nodes. Take servers A, B and C, and pairs a1, a2 and b1, b2.

1. All nodes restart, except that B and a2 stay down. A, C, a1, b1 and b2 must continue.
2. In the script's run A, a1, b1 and b2 are down. Suppose that B, C and a2 continue, and a2 saves a write alone. B and a2 then fail, C is reverted to the time of the first failure, and the other four restart.

The five running nodes have the same disks in both runs, so they continue without that write. No design serves both runs, and the first has fewer faults.
Dropping silent replicas from the witness set would let b1 and b2 fail some time before a1. But they could then not continue when they return and pair a fails, which is as many faults.

**Test.** `TestFourOfFiveServersNeedNoWitnesses`, `TestVerifiedLogFailsOverWithHalfOfTheReplicas`, and the script `failover_waits_for_silent_server`. Its `--second-pair` is an expected failure.
