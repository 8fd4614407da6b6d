# A slow unit was never reconciled

**Found by** a model tester of the core.

**Symptom.** After a leader change, a primary whose syncs took 3 s stayed out of service.

**Cause.** A reconciliation needs two syncs, timed out after 5 s, and was superseded by each retry.

**Fix.** The timeout doubles, up to 80 s, for as long as the replica answers its polls. The first allocating write took 61 s in one run.

**Test.** `TestRequestToASlowDiskSucceedsWhenRetried`.

**Cost.** None.

**Rejected, and what remains.** With no timeout, one dead connection would block the unit. The slow replica stays in sync.
