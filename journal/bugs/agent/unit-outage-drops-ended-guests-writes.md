# An ended guest's writes were dropped in a unit outage

A model tester of recorded histories found it: 5 of 15 images lost a completed write when they were opened again during an outage of 20 s.

**Cause.** An open released a member that was still saving after 7.5 s, although the delay was the unit's.

**Fix.** While it waits, the leader flushes the image's units about twice a second. A flush that fails or takes over a second restarts the timeout.
The unit's replicated status was rejected as the signal, because it changes only after a lease. The fence after an unanswered recall stays: the host
replays after it, and a forced deletion needs it when a unit is lost.

**Test.** `TestEndedMemberIsNotReleasedWhileItsUnitIsDown`.

**Cost.** Such an open waits for the unit, as its first read would.
