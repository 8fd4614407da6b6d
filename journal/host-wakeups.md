# What a host's wake-up costs

At 400,000 writes/s, generator and agent take 35-45 µs a write, and 600,000 would allow about 28. We tried to make their wake-ups cheaper.
**Nothing here raised the highest rate.** One change to large requests and one to the rate search were kept.

All runs use mirrored units with the log engine on tmpfs, on 32-vCPU EPYC VMs. Semicolons separate runs. Unless a machine is called quiet, other work
shared it, and a row's variants ran at the same time. A *quarter* is `curlew-peak --interface vhost-user` with `hosts=55 units=4 images=1000
working_set_mib=0.25 rate_ops_per_s=100000` on 8 cores. A *hypervisor* is `hosts=1 units=4` with `GOMAXPROCS=32`.

## The profile

| Share of samples in a quarter, % | Generator | Agent | Units |
|---|--:|--:|--:|
| `epoll_pwait`, mostly the context switch | 20 | 20 | 8 |
| Writing an eventfd, mostly the wake-up | 16 | 9 | |
| `sendmsg` and `recvfrom` | | 21 | 38 |
| All of the kernel | 40 | 52 | 51 |

The rest is flat. For a hypervisor at 6,800 writes/s, 70% of the agent is in the kernel, and 48% is switches and wake-ups alone. One quiet run gave 0.23 core, or 0.19 with the generator on the loop.

## Removed or not committed

The first two are in the commit "Run the load generator on the event loop". The others were throwaway patches.

| Attempt | Measure | Without | With |
|---|---|---|---|
| The loop blocks in a raw `epoll_pwait` on a processor of its own | Quarter: agent, µs | 24.6; 24.0 | 24.1; 25.1 |
| | Hypervisor at 6,800/s: agent, µs | 30.5; 23.1; 24.6 | 29.1; 21.6; 24.6 |
| | Hypervisor, 8 busy images: thousand writes/s | 196; 175; 201 | 145; 138; 164 |
| The generator's engine, timer and interrupts on the loop | Quarter: generator, µs | 19.7; 21.0 | 19.0; 18.6 |
| | Full size at 380,000/s, quiet | 18; 18 | 18; 19 |
| | Go client at saturation: thousand writes/s, means of two | 396; 209; 242; 364 | 325; 190; 202; 375 |
| Prefetching about 35 cache lines of an image at each kick | Quarter: agent, µs | 17.1; 15.3 | 16.2; 15.2 |
| The same in the generator | Generator, µs | 14.2; 13.3 | 13.3; 13.4 |
| Huge pages for both heaps | Both, µs | 31.3; 28.6 | 30.6; 27.4 |

We expected 15-25% from the first. It does remove Go's scheduler from the profile, but a processor that never idles keeps the runtime's monitor thread
awake, which preempts the loop every 10 ms. That took 11% of the generator.

Scheduling did not rescue 500,000 writes/s on a quiet machine. Every core was at least 90% busy in most runs, and sync p99 was 2.5-6.1 s in all twelve: a session per
generator, no sessions, SCHED_FIFO, 300 µs slices, cores reserved for units or servers, and `GOGC=800` with a 2 s hold timeout and CUBIC. The busiest hosts fall behind first.

## The tail

At 450,000 writes/s, writes had a p99 of 8.7 ms and syncs 13.1 ms. A write only passes between two processes on one core, so most of the tail is the wait for that core.
In a quarter, units held a core for 2-7 ms at a time during 2.3% of all samples, mostly in the cleaner. No other process reached 0.02%.
So a unit's background work needs short slices.

## Servers on a slow disk

A sync that saves the first write to an extent waits for a layout commit, which is a flush of the Raft log. `curlew-peak` has 167 of those a second at every rate.
Below 130,000 writes/s they exceed 1% of the syncs, and the p99 is theirs. With 12 ms added to each flush of that log, at 50,000 writes/s through NBD, one run each:

| Sync p99, ms | No delay | Delay | Delay, no allocations |
|---|--:|--:|--:|
| All hosts | 8.7 | 27.8 | 11.7 |
| The busiest host | 6 | 6 | 10 |

Halving the rate thus makes the p99 worse. That fits the search that ended at 23,000 ([event-loop.md](event-loop.md)), whose disk we could not make slow again.
A search whose first step fails in this way now tries higher rates first.

## Large socket writes

The event loop copied large batches into sockets itself, while other connections waited. A batch above 60,000 bytes now goes to a goroutine, if there is
another processor. A hypervisor with 8 images at depth 32 through NBD, in requests a second; six clusters ran at once, the newer ones with the generator on the loop:

| | Inline | Above 128 KiB | Above 60,000 (chosen) | That, a parallel loop from 40% and 2 MB socket buffers | ae63efc |
|---|---|---|---|---|---|
| 1 MiB writes | 562; 485 | 657; 585 | 635; 599 | 662; 659 | 735; 733 |
| 1 MiB reads | 633; 639 | 709; 665 | 737; 697 | 915; 768 | 887; 739 |
| 64 KiB reads | 7,176; 7,141 | 7,331; 7,076 | 6,755; 7,985 | 7,816; 7,903 | 8,401; 8,525 |
| 4 KiB writes | 39,409; 40,215 | 37,217; 38,617 | 38,525; 40,563 | 36,395; 43,301 | 39,557; 45,241 |

ae63efc is still faster, at more CPU per request. The larger socket buffers were left out because the agent's memory budget would not count them.
