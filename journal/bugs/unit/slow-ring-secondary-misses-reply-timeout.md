# A ring secondary with slow syncs missed the reply timeout

Found by `slow_secondary_never_synchronizes`, once the ring was the default. A model tester also showed it in 0.4.0, with the ring selected. Commit a2e974c9 has the fix.

**How it showed.** With 4 s for each sync, the primary ended the stream after 15 s, during the catch-up or just after it. A guest's write then waited 15 s. Two of five runs had no synchronized pair after 120 s.

**Cause.** Requests waited for several syncs in a row. These are the counts of the worst case, from the code and from traces of the secondary.

| Request | Syncs before | After | Change |
|---|---|---|---|
| Follow, or the saving of progress | 1-2 for the log, 2 for each of up to three queued checkpoints, and 2 for its own | 6 | The lineage joins the next checkpoint, whoever writes it |
| A flush after states | 1, and 2 for each state | 1-2 | States are stored beside the stream |
| A confirm barrier after states | 2 for each state | 4, with a new timeout after 2 | A later state replaces a queued one. The secondary reports each that it has stored |

Six syncs still exceed 15 s. No host waits for a catch-up under record replication, so its timeout is now 2 minutes. A repair's fetch keeps 15 s.

**Wrong guesses.** The first fix stored one state beside the stream, and made the next wait. Two of four runs still lost the stream, because the leader's mark changes the state every few seconds.
For the same reason, skipping the write of an unchanged state gained nothing, and was removed. A longer timeout for a pair in sync was rejected: it bounds the wait of guests.

**Result.** In eight runs the pair was in sync after 45-58 s, and the longest write took one sync, 4.0 s. Before, it took 12-15 s.

**Tests.** `TestAnnotationWaitsForTwoCheckpointsAtMost`, `TestOnlyConfirmBarriersWaitForStates`, `TestNoConfirmBarrierPassesAfterAFailedState` and `TestReplyTimeoutIsShortOnlyIfAHostCanWait`, all on a virtual clock.
The script `slow_ring_secondary_exceeds_reply_timeout` forces two states in a row.
