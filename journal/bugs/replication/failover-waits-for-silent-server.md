# A failover waits for a silent server (open)

A model tester showed this cost of the [witnesses of in-sync sets](../../decisions/epoch-witnesses.md). Release 0.4.0 fails over in each case.

**Trigger.** One server is down. The primary of the only pair fails after another server has restarted, also with five servers; or a primary fails while the other of two pairs is down.

**Symptom.** The pair serves nothing until a silent node returns or that server is removed.

**Cause.** `excludesLostEpoch` finds no evidence against a revert, and `witnessEpoch` needs half of all replicas. Neither uses that four of five servers together have every committed entry.

**Test.** The script `failover_waits_for_silent_server`.
