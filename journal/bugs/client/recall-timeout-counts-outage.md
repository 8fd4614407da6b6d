# An outage counted against a recall

A model tester of the core found it. `image move` during a unit's outage of 12 s dropped a healthy holder's completed write, and a leader's pause of 11 s fenced such a holder.

**Cause.** The recall's deadline used the wall clock. The move took the image as soon as the fence was complete, before the holder's replay.

**Fix.** The deadline uses the clock that stands still in a pause. The move [waits for the replay](../agent/destination-overtakes-replay-of-live-source.md).
The fence in a unit's outage stays, because a forced deletion needs it.

**Test.** `TestPauseOfTheLeaderDoesNotCountAgainstARecall`, `TestDisplacementWaitsForTheReplayOfALiveHolder`, and the script.

**Cost.** None measured. A paused leader can still suspend a healthy unit until its next probe.
