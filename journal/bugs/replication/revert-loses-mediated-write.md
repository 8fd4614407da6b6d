# A revert lost a write through the server

Found by a model tester. As in [revert-promotes-stale-replica](revert-promotes-stale-replica.md), with one pair and a host that kept running.
The guest read older data than it had flushed, and the advised restore kept the stale replica without a flag.

## Cause

The same. A write through the server gives the host no receipt, so it was no witness. Both replicas then led the same epoch, and the restore ranked them by
flush counters that were not comparable.

## Fix

The same. A restore also names a second primary of the chosen epoch as a risk, which needs `--lost-replica`.

## Test

`revert_loses_mediated_write`, `TestRevertPromotesNoStaleSecondary` in `test/cluster`, and `TestTwoPrimariesOfOneEpochAreARisk` in `internal/server/restore/survey`.

## Cost

None of its own.
