# A WRITE during the raise to cluster version 5 was lost

A model tester of the recent fixes found this regression of [the fix for interrupted writes](../client/interrupted-write-takes-effect-twice.md). After a failover, the retransmission succeeded and wrote nothing.

**Cause.** The attempt tested the version before and after its allocation. If only the second test passed, it logged that no byte remained to be written.

**Fix.** An attempt decides once, together with loading its remaining ranges. It costs nothing.

**Test.** `TestWriteThatSpansTheRaiseToVersion5IsNotLost`.
