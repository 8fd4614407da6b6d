# A paused leader displaced a live guest

A model tester of the core found it. With one follower down, a leader kept its term through a pause of 2.5 s. An open in progress then fenced a
healthy host, and its guest lost the image.

**Cause.** Silence was elapsed time, which includes the time in which the leader read no renewals.

**Fix.** Leases use a clock that ticks every 50 ms, and counts at most 250 ms between two ticks.

**Test.** `TestPauseOfTheLeaderIsNoSilenceOfAClient`.

**Cost.** A starved leader fences later. Nothing else was tried.
