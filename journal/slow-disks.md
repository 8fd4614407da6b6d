# Slow, hung and full disks

On separate machines one disk at 100 IOPS stalled its own guests for 42 s and all others for 31 s, and caused 32 fences. Logins to
the slow unit timed out, each host retired its key everywhere, and every such fence waited for the slow unit. A frozen primary was never replaced.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| What measures a disk | A probe file | Timing the store's flushes: an evicted or idle replica has none, and their latency includes the process's own backlog |
| How a replica stays out | The leader withholds the new epoch's assignment | A field in the replica set: a format change for a decision that safety does not depend on |
| What measures a leader's disk | Its match index against the commit index of 100 ms before | Probes on all servers, which need a new message. The price is that a slow link to a follower looks like a slow disk |
| How a preempt passes a slow disk | It drains, waits 100 ms for the commit, then answers, and reads flush until the commit ends | Blocking reads at a gate: the next preempt drains reads, and the commit waits for that drain. Skipping the drain would weaken safety rule 2 |
| How a host settles without a login | The leader closes its sessions | Keys per unit, which would change every fence |

## Results

One run each, on a busy 32-core machine, with ext4 on a loop device.

| Fault | Before | After |
|---|---|---|
| `fsfreeze` of the primary: one FUA write | Never finished | 2.6 s |
| `fsfreeze` of the secondary | Up to 15 s, by its timeout | 2.0 s |
| Outages of 2, 3 and 14 s with 12 hosts, unmirrored, mirrored and degraded | Keys retired | No fence |

## Wrong guesses

- 32 MiB of free space looked like enough warning. A writer of 1 MiB requests went from there to `ENOSPC` before the handover.
  The threshold is now 512 MiB, or an eighth of a small file system.
- A recall timer that stops for a dead unit also stopped `image delete --force`, the way to give that unit up.
- A unit that was never mirrored reports epoch 0, not 1, so its full disk was at first not logged.
