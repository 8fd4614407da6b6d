# Deciding a promotion from cached statuses

## Problem

The leader polls each replica every 200 ms and keeps the last answer for 1.2 s. The first version assumed that a
compare-and-swap on the mirror record made any age of those answers safe. It keeps two primaries from serving, but a
decision that shrinks the in-sync set also discards a copy, and an old answer can pick the wrong one.

## Failures

| Case | Found by | Fix |
|---|---|---|
| A restarted primary is compared with a status of its secondary from before the restart, and wins with an old disk | Review, after a random-fault run lost data by another path | Only a status requested after the restart counts |
| A reconciliation decided for one process reaches its restarted successor | The same review | The request names the process |
| The secondary is killed and rolled back. The primary blocks and refuses logins, which looks like a silent portal, and the dead secondary is promoted. The unit is quarantined | An hour of random faults; diagnosed from the logs, not reproduced | A silent portal deposes only a primary that reports itself synchronized, and a promotion needs a status of the secondary under 0.6 s old |

## What remains

If the primary really is down, and the secondary's disk is rolled back just after its promotion, the unit is quarantined
although the old primary may return with everything. That gives errors, never old data. Promoting the old primary back
would need proof that the new epoch acknowledged nothing, and the rolled-back disk cannot give it. Nor can the witnesses: the only
host that saved a write may be dead, and the leader may have failed before it logged the counter. Logging "the new primary may serve"
as a second step would give the proof, but only for the milliseconds before that entry, and would lengthen every failover. This is two
failures of one pair, which the fault model excludes.

## A primary's power loss during a resynchronization

One run paused for 4.4 s, against a target of 3 s. The secondary is not in sync then, so I/O has to wait for the primary, and the pause includes its downtime.
With the downtime varied (a local cluster on disk, `resync_rate` of 1 MiB, an overloaded machine, two runs each):

| Downtime (s) | 0 | 0.5 | 1 | 1.5 | 2 | 3 | 4 |
|---|---|---|---|---|---|---|---|
| Longest sync (s) | 1.04, 0.98 | 0.99, 1.03 | 1.61, 1.58 | 2.22, 2.17 | 2.54, 2.61 | 3.57, 3.60 | 4.62, 4.59 |

The cluster adds 0.5-0.7 s to the downtime, and at least 0.9 s passes in all, in which the hosts can show that the disk is old. Nothing was changed. The downtime of
the original run is not on record. Connections are reset at once here; after a real power loss, TCP's retransmission backoff could add more.
