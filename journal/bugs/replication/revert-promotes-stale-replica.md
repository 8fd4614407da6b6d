# A revert promoted a stale secondary

Found by a model tester. While one server was down, a secondary failed and a guest saved a write on the primary alone. The leader, the primary and the host then failed,
and the third server was reverted. The secondary was promoted and later overwrote the primary, with a healthy status.

## Cause

A new epoch took effect once a majority had it. Only the remaining replica got its mark, and that later. A new leader needed no evidence to promote the other.

## Fix

A replica begins an epoch without its in-sync peer only once every server has it, or half of the replicas have its mark and the log is shown to lack no such epoch. See [epoch-witnesses](../../decisions/epoch-witnesses.md).
A pair whose in-sync replica has led an epoch that the log lacks is left as it is; it used to count as an old disk, and its peer was promoted.

## Test

`revert_promotes_stale_replica`, `TestRevertPromotesNoStaleSecondary` in `test/cluster`, and the model `test/models/insync`.

## Cost

A few milliseconds of each failover while a server is down, and a wait if half of the replicas are down too and another server has restarted. See [epoch-witnesses](../../decisions/epoch-witnesses.md).
