# The rebalancing test meets a slow disk

A run of CI at a load of 220 showed it once.

**Symptom.** `TestRebalanceEvensOutTheSpace` got a plan without moves, and "Skipped unit (slow)".

**Cause.** The imports' flushes took over 100 ms for seconds, and a plan rightly leaves out a slow unit. The test assumed that none is.

**Fix.** It waits for that precondition, and then expects the same plan as before.
