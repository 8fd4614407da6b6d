# Scheduling 239 processes on 32 cores

The tag `baseline` is commit 416ee02, the first at which stock tools, restarts and `curlew-saturation` all worked. The first
end-to-end build (8282825) saved 1.27-1.45 M writes/s where the socket probe reached 2.4-2.5 M. Overwriting tmpfs through a mapping
([unit-store.md](unit-store.md)) halved the units' cost and gave 1.8 M. `curlew-peak` still fell behind, with a sync p99 of seconds.

## What the profile said

It was flat. No function had more than 6%; the top ones were copies and first touches of cold structures. Our first guess was
therefore cache and TLB misses. The real clue was in `vmstat`: over 200 runnable threads and 12-20% idle time at once. The kernel
was leaving cores idle beside long run queues, and each unit, which serves about 14 hosts' worth of load, got one host's share of a core.

## Experiments

Otherwise idle 32-vCPU AMD EPYC VMs, units on tmpfs, 4 s per run, **one run per cell**. The VMs lost 0-11% to steal time, so only
large differences mean anything. The two tables are different VMs; the second used `working_set_mib=1`, and its probe gave 2.2-2.3 M/s.

| Change | Saturation, M/s | Peak: sync p99, ms |
|---|--:|--:|
| None | 1.81 | 2,449 |
| Raw system calls under RPC, 2 processors per server (kept in all later rows) | | 2,215 |
| One processor per unit | | 2,215 |
| Daemons in their own sessions | | 229 |
| Sessions, and one processor per unit | 2.65 (with SCHED_BATCH hosts) | 47 |
| Transparent huge pages everywhere | 2.16 (with SCHED_BATCH) | 931 |
| SCHED_BATCH for hosts and units | | 403 |
| 300 µs scheduler slices | | 2,819 |
| SCHED_RR for everything | | 2,483 |

| Change | Saturation, M/s | Peak: sync p99, ms |
|---|--:|--:|
| None | 1.74 | 4,194 |
| S: sessions, one processor per unit, SCHED_BATCH hosts | 2.22 | 197 |
| S without SCHED_BATCH | 2.19 | |
| S, generator issues on a 2 ms or 3 ms tick | | 193, 224 |
| S, hosts pinned by measured load | | 26 |
| The same, with SCHED_BATCH units and the 2 ms tick | | 19 |
| Units at nice -8 instead of sessions, hosts pinned | 1.91 | 2,030 |
| Hosts on 21 cores, daemons on 11 | | 839 |

The nice row is doubtful: that build's runner also reniced the units. On a shared machine, pinning the units too took p99 from 17.6
to 13.6 ms, and pinning to pairs of cores gave 44 ms.

## Decision

- `localcluster` starts each daemon in its own session. With autogroup scheduling that is its own CPU share, as under systemd.
- `bench` pins single-threaded processes and rebalances them by measured load, when hosts far outnumber cores. A peer's hosts are
  pinned the same way. Pinning does nothing for saturation (2.12 against 2.19 M/s); it is for the tail.
- The generator tick was dropped, and never reached main. On the final design it gave 122 ms against 51 ms, and it would distort
  Poisson arrivals.
- Huge pages are a machine-wide setting, and their gain (about 5% of host CPU) was within the noise.

None of this makes fencefs itself faster. It removes a queue that exists only because 239 machines are played by one. At the peak
that machine is still about 90% busy, and the tail follows its steal time: 8 ms in a run with none, 51 ms in one with 5%.

## Fairness between hosts

Half the shape on 16 cores, beside other work, 4 s runs. Logging each slow sync showed them on the cores without a unit, and on those cores'
busiest hosts. The servers run where the weight is lowest, which the balancer did not see. With equal weights, light hosts spend a full core's
slack on short wake-ups, and the busiest takes all the delay.

| Change | Sync p99 without, ms | With |
|---|---|---|
| Servers on a core of their own | 77, 8 | 42, 54 |
| SCHED_FIFO: hosts below units below servers; hosts equal to units | 70, 68 | 197, 138; 26, 16 |
| Weight proportional to load | 70, 68 | 27, 29 |
| That, and balancing by each core's busy time (chosen) | 79, 62 | 23, 29 |

SCHED_FIFO needs privileges, and took single handoffs to 40-215 ms.

## What remains in the tail

At half the shape on 16 cores, the kernel's scheduler statistics show the busy hosts runnable but waiting for 40-70% of the time, while the cores
are 8-15% idle. We suspected garbage collection, page faults and the allocations' Raft rounds; none lines up with the slow syncs. The p99 is the same
at 600,000 writes/s as at 750,000, and without allocations, because a host with less to do wakes more often.

## Neighbours

In `host-pause-with-queued-writes`, syncs of uninvolved images took up to 7 s. We guessed that the stalled images held their host's queue slots. That was wrong.
These runs are of f781943 at the full shape, on a VM of ordinary CPU weight, with `working_set_mib=1 warmup_s=3`. Four units stall from 2 to 10 s, and the host pauses from 3 to 13 s.

| `duration_s` | `queue_depth_per_host` | Uninvolved sync p99, ms |
|--:|--:|---|
| 18 | 64 | 1,174; 268; 1,032 |
| 18 | 4,096 | 638; 1,342; 570 |
| 9.5, so no request is issued after the stall | 64 | 5.8; 5.6; 5.4 |
| 9.5 | 4,096 | 5.0; 5.2 |

So the delay follows the stall. An open loop then owes 3 M writes, and the hosts that issue them share their cores with all the others.
A real guest would have blocked instead. The shorter run makes that period a larger share of the samples than the preset does.

For a hot image we ran `fencefs up --units 1` on tmpfs, and two fio jobs through one agent, each with `--ioengine=nbd --rw=randwrite --size=256m --fsync=8`
on its own prefilled image. The quiet job wrote 2,000 blocks of 4 KiB a second for 4 s. Three alternating rounds:

| Hot job | Its rate | The quiet job's sync p99, ms |
|---|---|---|
| None | | 0.62; 0.60; 0.28 |
| 4 KiB at depth 128 | 62; 82; 92 thousand writes/s | 1.83; 1.79; 1.52 |
| 1 MiB at depth 16 | 1.5; 1.3; 1.3 GB/s | 0.97; 1.09; 1.12 |
