# The generator's own cost

The generator shares its cores with the product. On ae63efc, generator and agent took 127-141 µs a write at 100,000 writes/s,
and a bare probe of the same path took 35-38. Whatever the generator wastes is missing from the highest rate.

## Method

A quarter of `curlew-peak` on 8 of 32 vCPUs (EPYC), mirrored, with the in-place engine on tmpfs, in alternating runs:

```sh
taskset -c 24-31 fencefs bench --workload curlew-peak --interface INTERFACE --unit-replicas 2 --unit-dir /dev/shm \
  --set hosts=55 --set units=4 --set images=1000 --set working_set_mib=0.25 --set allocations_per_minute=0 \
  --set duration_s=3 --set warmup_s=1 --set rate_ops_per_s=RATE
```

**Other work kept the machine's load average at 70-190**, also on those cores. CPU times are comparable within a row only, and
only a large change in latency means anything. Semicolons separate runs.

## Each change by itself

| Change | Interface, writes/s | Measure | Before | After |
|---|---|---|---|---|
| A timerfd instead of a Go timer | NBD, 25,000 | Generator, µs | 66; 72 | 62; 62 |
| The same, 22 unpinned hosts on all cores | NBD, 10,000 | Generator, µs | 126; 125; 101 | 108; 103; 93 |
| No wake-up when the agent reads a request | NBD, 25,000 | Generator, µs | 62; 62 | 59; 58 |
| Generator and agent on one core | vhost-user, 25,000 | Both, µs | 106; 93 | 94; 97 |
| | vhost-user, 100,000 | Both, µs | 51; 48 | 45; 46 |
| | NBD, 25,000 | Both, µs | 126 | 107 |
| No scrape of the agents, and the ring in one page | vhost-user, 75,000 | Sync p99, ms | 60; 46; 70 | 13; 15; 16 |
| | | Both, µs | 52; 51; 52 | 51; 51; 51 |

**The timer.** The runtime's monitor thread sleeps until the next Go timer, and then polls every 20 µs until it finds the process idle.
With a timerfd in the network poller, the generators make no `nanosleep` or `futex` call at all. An idle Go process rounds its
timers up to whole milliseconds, and so does the timerfd, on a grid with a random phase per host. Arrivals are issued as late as before,
and that delay still counts as latency. An exact timer would wake both generator and agent for every arrival.

**Output events.** Go's poller subscribes to `EPOLLOUT`, which a Unix socket raises whenever its peer reads. The row is from a prototype with
an epoll set per connection. Package `eventloop` removes the same wake-ups on both sides, so the prototype was dropped.

**One core.** The probe pins a host's generator and agent together, and the benchmark now does too. A real guest and its agent run on different
cores, but do not share those with 219 other hypervisors. A peer has no agent, and its generators are pinned by the same balancer.

**The scrape** was the surprise. At the start of the measured period the runner fetched and parsed every agent's metrics, only for its CPU time.
It runs at a higher priority than the hosts, and we suspected it after counting 0.19 s of its CPU time in one second of a run. The requests that waited meanwhile were
over 1% of a short run, so *the p99 measured the measurement*. The runner now reads `/proc`, as it always did for peers. Earlier tails of short runs with agents
are too high by an unknown amount. The one-page ring, which is Linux's layout, shares that row and was not measured alone.

## What remains

Through vhost-user at 100,000 writes/s, a write costs the generator 19 µs, with 0.85 context switches, 1.7 `epoll_pwait`, 0.87 kicks and
0.38 `timerfd_settime`. A tick leads to about two sleeps: for the write's interrupt, and for the next tick or a flush. A guest has those too.

| Share of the generator's samples at 120,000 writes/s | % |
|---|--:|
| Sleeping and waking in `epoll_pwait` | 32 |
| The kick | 12 |
| Go's scheduler and poller outside the kernel | 13 |
| Drawing, filling, recording and the ring: a flat profile | 43 |

A loop with its own blocking `epoll_wait` could save part of the third row, at most 2.5 µs of about 55 in the whole path. We did not build it:
it would hold the process's only processor, and the runner's commands for a handoff would wait for a preemption. Polling the used rings
would save the interrupts, but a guest's driver does not poll, so the figure would not be a guest's.
