# An evicted replica that gets no stream is never replaced

Found by a model tester.

**Symptom.** A secondary was evicted for a hung disk, and its mirror link was then cut. The unit kept one copy beside a free slot, for twice the healing timeout.

**Cause.** `advanceTimers` skips a replica on probation whose disk is not very slow. The leader forgets that verdict after a minute without a flush, but only flushes end the probation.

**Fix.** The timer always runs, and a flush on probation counts as progress. It has no cost.

**Test.** The script `evicted_replica_without_stream_is_never_replaced`, and `TestEvictedSecondaryIsOverdueWithoutFlushes` in `internal/server/healing`.
