# An agent that stopped during a slow close kept the layout

A model tester found it by comparing timeouts.

**Symptom.** Eight guests had each zeroed 1,000 ranges. After the documented shutdown and a reboot, their unit, which had no mirror, waited for `recover --apply`.

**Cause.** `freeUnusedRanges` delays the return of the layout for up to 3 s, and a stopping agent waits only 2 s for a close.

**Fix.** That of [the same cause](../client/slow-close-refuses-next-command.md).

**Test.** `TestCloseDefersOnlyTheLongestUnusedRanges`, and the script `agent_stop_during_slow_close_keeps_layout`.
