# An agent that stops during a slow close keeps the layout (open)

A model tester found it by comparing timeouts.

**Symptom.** Eight guests had each zeroed 1,000 ranges. After the documented shutdown and a reboot, their unit, which had no mirror, waited for `recover --apply`.

**Cause.** `freeUnusedRanges` delays the return of the layout for up to 3 s, and a stopping agent waits only 2 s for a close.

**Test.** The script `agent_stop_during_slow_close_keeps_layout`.
