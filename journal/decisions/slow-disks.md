# Naming, handing over from and evicting slow disks

## The problem

A disk of 200 ms per access raised its unit's sync p99 above a second, with no warning. On separate machines, a replica's disk at 100 IOPS stalled its pair for 42 s,
and a leader whose disk did 20 IOPS stayed the leader, with a p99 of 1.1 s everywhere. [Leaving a slow replica out](../bugs/unit/slow-replica-delays-flushes.md) had been
rejected, because its return compared all data and nothing could replace it. Record replication and slots removed both reasons.

## Options

| Question | Option | Verdict |
|---|---|---|
| What to measure | A probe write on a timer | Rejected: it misses a disk that is slow only under load, and its flushes would save writes that fault tests expect to lose |
| | Every flush | Two clock readings and a shared cache line for each |
| | **One flush at a time, 20 ms apart, with the age of the one in progress** | Chosen. Other flushes pay one atomic load. The age shows a hung disk within a second |
| Statistic | The median | Rejected: a disk that stalls every fourth access for 3 s has a fine median |
| | **The mean of each second, over a run of seconds** | Chosen. One stall gives a short run |
| The split | The secondary's time in its reply | A change of the stream, which the leader does not need: it has both statuses |
| How a replica leaves | A new rule in `PlanReplicaSet` | Rejected: it would repeat the conditions of a promotion |
| | **The leader plans as if it had got SIGTERM** | Chosen, and only if the usual plan changes nothing, so a real failure always wins |
| Where the probation is | In Raft | A command and a field, for a hint on which no promise rests |
| | **In the leader's memory, and one flag on the primary** | Chosen. A new leader adopts the flag, and forgets the back-off |
| When a slot replaces it | At once, with the stream to both the old and the new replica | Rejected: a volume has one peer. A stall of 15 s would also cost a rebuild of hours, during which the old copy ages |
| | **After the healing timeout** | Chosen. Until then the old replica follows the stream, and can rejoin in seconds. During the rebuild it keeps its data, but gets no stream |
| A slow leader | Compare the servers' sync times | Needs new messages |
| | **Add up the lags that it already measures** | Chosen. It lags only if the others commit without it, which is when a handover helps |

A handover needs no free slot. Its risk is a former primary that is slower than the sustained writes, and so stays out of sync.

The trial handover came from the [run at full size](../time-breakdown.md), where primaries that lacked processor time made the whole tail. It has no state of its own for the
way back: each replica remembers its mean as a slow primary, and the role goes to a peer that is untried or was faster. It does not compare loads, since the trial itself shows whether the role matters.

**The trial handover is removed;** 3079be34 has its code. In the [third run at full size](../time-breakdown.md#third-table-enough-pairs-and-failures) it made 48 handovers in ten minutes, among 48 pairs.
A unit that is slow because it is saturated catches up slowly, so each left one copy for 22 s at the median, and for up to 296 s. Stolen time moved between machines within a minute, so the role went to and fro.
No run has shown a gain, though none compared it with a run without trials on the same machines. Our wrong guess was that a handover is cheap because a catch-up copies only the changes.

## Figures

Three runs with seeds 1-3, on tmpfs, on a machine of 32 cores that others kept at a load average of 125-165. No run had a violation or a fence. 0.3.0 lacks these events, so there is no comparison.

```sh
fencefs bench --workload slow-disks --set hosts=44 --set images=400 --set rate_ops_per_s=8000 --set allocations_per_minute=600 \
  --unit-replicas 2 --unit-engine ring --unit-dir /dev/shm --no-pinning --keep-logs --set seed=N
```

| From the fault until | Seconds, by the leader's log |
|---|---|
| A slow secondary is evicted | 11.7, 11.0, 10.9 |
| A slow primary hands over; is evicted | 6.2, 5.8, 4.9; 10.8, 10.6, 10.7 |
| A hung primary hands over | 5.6, 5.0, 5.3 |
| A full primary hands over | 0.6, 0.8, 0.3 |
| A slow leader hands over | 2.1, 2.1, 2.2 |

The longest sync took 5.6, 5.0 and 5.3 s. The p99 of `uninvolved_sync`, which includes the leader's fault, was 4.5, 7.3 and 15.5 ms, against 5.8, 4.2 and 6.1 ms in alternating
runs without events. The third exceeds the target of twice that, and this machine cannot tell the cause from its noise.

In an earlier run the full disk delayed its guests for all of its 15 s, because the injected fault still reported free space. That gain comes from a change of the benchmark: a real full primary already handed over.

300 seeds of `test/cluster` passed, with `sick-disk` beside kills, power losses, stops, lost disks, partitions, takeovers, migrations and fences.

## Wrong guesses

- The first design began a probation at the change of epoch. That raced with the reconciliation, and missed a former primary that was still catching up. As a property of the disk, it needs no hook.
- A very slow primary first rejoined after its handover, and was evicted at 10 s. The catch-up gave no evidence, so guests were delayed for 15.3-17.3 s in four of five seeds
  of the virtual clock. Its probation now begins at the handover. The figures above predate that.
- A probation that counted any time would end while a slow replica copies, since it gets no flush then. It counts only seconds with fast flushes.
- A comparison with the peer's latest second does not keep overload from changing roles: overloaded disks are slow in different seconds. A disk must now also take twice its peer's peak of the last 5-10 minutes.
  One on probation is exempt, so that a stall of its peer does not readmit it. The cost is that a disk which sickens just after its peer was as slow stays for up to 10 minutes.
  A peak that halved every 5 minutes left a gap after each halving: 9 handovers in the last case below.

  | Both disks draw latencies from one log-normal distribution with a median of 40 ms (`countNoisyEpochs`, for 24 hours) | Handovers and probations before | After |
  |---|---|---|
  | Sigma 1, each latency for up to 4 s | 34, 11 | 0, 0 |
  | Sigma 1.5, for up to 1 s | 17, 7 | 0, 0 |
  | Sigma 1, for up to 16 s | 35, 11 | 23, 14 |
  | Sigma 0.5, for up to 16 s | 30, 28 | 0, 1 |

## What remains

- A disk that is several times slower than its peer has lately been, for over 5 s, loses its role even if the cause is load. That includes the first burst after a quiet time.
- An idle unit gives no evidence, so a replica can pass its probation on flushes that have nothing to write. It is then evicted again under load, for twice as long.
- Slow reads alone are not measured, until they take a second.
- A slow link is shown, but evicts nobody: nothing says which end is at fault.

## A probation of 11 minutes after a brief hang

Three of about 600 seeds of `TestSeeds` ended with a replica that never rejoined. An in-sync disk without a known latency loses its probation, and a hung one begins a probation. For a disk that was both,
each status did one and then the other, so the length doubled to its maximum within two seconds. A hung disk now keeps its probation. The 2,000 seeds before had not reached that state.
