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
