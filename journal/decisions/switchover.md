# Switching over before an orderly stop

## The problem

SIGTERM to a primary stalled its guests as long as a crash: the leader waited 1.2 s for the silent process before it promoted the secondary. Every upgrade paid that per pair.

## Options

| Option | Verdict |
|---|---|
| The primary hands over to its secondary directly | Rejected. Only Raft may change the primary, so it would be a second protocol with its own races |
| The leader treats a closed port as a failure at once | Still needed for crashes, but guests would wait for its poll of 200 ms and its check of the disk |
| A request that the leader keeps open, which the replica answers when it stops, as in d32b209 | Not needed: the replica works on, so a poll only delays its exit |
| **The replica sets `IsStopping` in its status, and works on until the next epoch** | Chosen. It is the promotion that a full or hung primary already gets |

A stopping secondary is left out in the same way, and is never promoted. If both replicas stop, the epoch stays, so both remain in sync. Without a leader, a replica exits after `switchover_timeout`.

## Figures

The longest sync of `bench --workload smoke` with one pair on tmpfs, three Go clients, 3,000 requests/s and one `stop_unit`, alternately. The load average was over 100 on 32 cores.

| Stopped, in ms | Before | After |
|---|---|---|
| Primary | 1,289; 1,314; 1,312 | 7.0; 5.1; 11.7 |
| Secondary | 89; 87; 77 | 2.7; 5.6; 3.6 |

On a disk, the new primary's saves of its state add to that. Hundreds of hosts that log in again were not measured.

## Cost

A stop of a whole cluster whose servers are already down takes 1 s longer. If the replicas are stopped one after the other while the servers run, only the last is in sync afterwards. Before, that needed a gap of 1.2 s.

## What a model tester tried

**Found and fixed: a pair that got SIGTERM at one instant did not always stay in sync.** The leader polls a replica that was added later at other times than its peer, and plans after every commit.
It saw one replica stopping, took the other's older status, and made that one the only copy. If that disk was then lost, the unit stayed quarantined beside an intact copy: 6 of 8 seeds of
`TestPairThatStopsTogetherSurvivesLossOfEitherDisk`, and 0 of 24 with the fix. A stopping replica now fails the disk check, which is the one fresh answer that precedes this step.
Without commits the test had passed, because an idle leader plans only at its next tick, when it has both statuses.

A gap between the two signals still leaves one replica in sync. In virtual time, with a commit every 10 ms or so, that happened in 0, 1 and 29 of 40 stops with gaps of 20, 100 and 250 ms. The manual therefore says to stop the servers first.

These found nothing:

| Run | Size |
|---|---|
| `TestSwitchoverDuringFaults`: 14 faults of the peer, the leader or the network around the SIGTERM, with an exit within 2 s | 100 seeds, half with record replication |
| `TestSeeds` with stops, power losses, crash loops, takeovers, replaced replicas, and old, empty and full disks | 150 seeds |
| Real processes: all servers and both replicas stop within 0.6 s and reboot under a guest | 18 times, with `log`, record replication and a mixed pair. The longest exit took 1.1 s |
| A peer of 0.3.0; servers of 0.3.0 | 7 stops. Those servers ignore the request, so the replica exits after 1 s |
| `bench --workload smoke` with 32 `stop_unit` events on 8 pairs, NBD, record replication, 2,000 requests/s, ext4 on a busy machine | The longest sync took 45 ms |

A replica whose own disk hung left its pair at once, but never exited, because closing the store waits for that disk. It now exits with an error once its watchdog calls the disk hung.

## A killed primary

The leader polls the primary as soon as its session ends. If the port refuses the connection, the primary of a pair in sync counts as down. The promotion needs a status that the secondary
was asked for after that, and the check of its disk, so a pair that is killed at one instant stays in sync. Kills that are tens of milliseconds apart now leave only the second replica in sync.

The longest sync of `bench --workload smoke` with one ring pair on tmpfs and 3,000 requests/s, alternately, at a load of about 90 on 32 cores:

| The primary is, in ms | Before | After |
|---|---|---|
| Killed | 1,289; 1,337; 1,378 | 49; 54; 44 |
| Paused | Not measured | 1,253; 1,393; 1,376 |

A model tester then killed a primary and, within 80 ms each, its secondary, the leader or both, 66 times under the promise checker. Half of the replicas also lost their unflushed writes. No promise failed,
and requests completed within 1.4 s of the last restart. The pause without a restart was not timed.
