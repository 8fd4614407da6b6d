# The host path's speed

## Problem

The goal is 600,000 saved writes/s for all of Curlew on 32 cores, which leaves 53 µs a write for everything, and 12.5 for the agent.
A bare probe of the agent takes 8.4 µs at that rate. One image should reach 300,000 writes/s and 250,000 reads/s of 4 KiB, and 2,000 and 3,000 MiB/s of 1 MiB.

## Where a write's time went

A quarter of `curlew-peak` on 8 Xeon vCPUs at 125,000 writes/s, mirrored log engine on tmpfs, at d11f8d10, from `perf record -e cpu-clock -g`:
agent 16.7 µs, generator 12.8, both replicas 21.4, servers 1.8. So the checks that were added since 0.3.0 cost nothing measurable.

| Part of the agent | µs | Limit that we see |
|---|--:|---|
| Sleeping, Go's scheduler and three `epoll_pwait` | 3.8 | 1.2, the context switch |
| `sendmsg`, with the loopback receive and the unit's wake-up | 2.8 | The same |
| Copy into the log, and checksum | 1.8 | 0.4 when the log is cached |
| The guest's interrupt | 1.2 | The same |
| The unit's replies | 1.4 | |
| Ring, device, inode and commands | 5.7 | 1 when warm |

The last row is about 60 cache or TLB misses of 80-170 ns, one after another: by source line, nearly every sample is the first access to an object.
A trace of the scheduler shows why they are cold. An agent wakes for 1.5 writes and runs for 22 µs, a generator for 1.3 and 15 µs, and 15 processes share a core.

## Each change's own gain

The machine was busy, at a load of 50-200, and separate runs differed by more than any change. So each change had a switch in shared memory. In one run, a random half
of the 32 agents and generators had it on for a window of 0.35 or 0.8 s, and then the other half. The table has the ratio of their CPU times over 7 or 8 such pairs,
for an eighth of `curlew-peak` on 4 cores at 60,000-65,000 writes/s. Semicolons separate runs.

| Change | Agent | Generator | Kept |
|---|---|---|---|
| Wait in the loop's own `epoll_pwait`, but return to Go's poller at each of its events | 1.04 | 1.00 | No |
| Stay there, and yield to Go's poller through an eventfd; from 1,500 rounds a second | 0.967 | 0.935 | No |
| The same from 700 rounds a second | 0.941 | 0.927 | Yes |
| Prefetch the queue, its ring and the device's objects | 0.988 | | Yes |
| Prefetch the task and the inode | 0.995 | | Yes |
| Prefetch the log's five pages, the extents and the links | 0.995 | | Yes |
| All three prefetches | 0.968; 0.959; 0.965 | | Yes |
| `MADV_COLLAPSE` of the code (before against after, with a control group) | 1.04 | 1.02 | No: the page cache had huge pages for most of it |
| The same for the heap | 0.966 | 0.971 | No: it is the machine's setting `transparent_hugepage=always` |
| Profile-guided optimization (separate runs, over the units' time) | 1.00; 1.01; 1.00 | 0.96; 0.99; 0.97 | No. The units' own time changed by +1, -2 and -2% |

The generator's column is the benchmark's gain. Its interrupts and its timer now use the same loop, instead of a goroutine each.

There is still one path for a write, through `block.Device`, with every check. The prototype's second path gained 2 µs by skipping objects; prefetching them gets 0.6 of that.

## One image

A quiet VM of 32 AMD EPYC vCPUs, all on tmpfs, two cases at a time on 16 cores each. Three rounds alternated with 0.3.0, which used its own generator. Every run checked its data.
The hypervisor took 4-10% of the CPU in the first rounds and under 4% in the last. *Mirrored* has the log engine, and *single* one replica with the in-place engine, which shows the host's own limits.

```sh
fencefs bench --workload curlew-saturation --interface vhost-user --unit-replicas 2 --unit-engine log --dir /dev/shm --set hosts=1 --set units=1 --set images=1 \
  --set working_set_mib=256 --set max_image_ops_per_s=0 --set allocations_per_minute=0 --set migrations_per_hour=0 --set duration_s=1.5 --set warmup_s=0.6 \
  --set queue_depth_per_host=128 --set sync_every_writes=0
```

Requests of 1 MiB have `queue_depth_per_host=32` and `processors_per_host=2`, or 5 with 4 queues. Depth 1 has `sync_every_writes=1` and `wait_for_sync=true`.

| | 0.3.0, mirrored | Mirrored | Single | Single, 4 queues | Target |
|---|---|---|---|---|--:|
| 4 KiB writes, thousands/s | 202; 199; 195 | 194; 194; 178 | 383; 388; 373 | 276; 276; 304 | 300 |
| 4 KiB reads, thousands/s | 35; 96; 117 | 91; 97; 119 | 154; 179; 196 | 153; 154; 166 | 250 |
| 1 MiB writes, MiB/s | 559; 880; 924 | 909; 904; 972 | 1,474; 1,744; 1,790 | | 2,000 |
| 1 MiB reads, MiB/s | 1,058; 1,088; 1,067 | 1,846; 1,705; 1,933 | 1,714; 1,751; 2,199 | 1,690; 1,730; 1,907 | 3,000 |
| Write and flush at depth 1, µs | 405; 466; 437 | 406; 362; 350 | 187; 171; 141 (0.3.0: 205; 170; 148) | | 85 is the limit |

The build had polling, which was then removed. It is off in the row of depth 1 and in the single column of 4 KiB reads.

| Change | Case | Without | With | Kept |
|---|---|---|---|---|
| Send 128 KiB or more on another goroutine, outside the inode's mutex | 1 MiB writes, single | 1,187; 1,144; 1,223 | 1,474; 1,744; 1,790 | Yes |
| That, and no overlap scan when its result is already "ordered" (9% of the agent's profile) | 4 KiB writes, single | 245; 207; 276 | 383; 388; 373 | Yes |
| Stage up to 64 MiB of scattered requests instead of 8 | 1 MiB reads, mirrored | 844; 997; 1,160 | 1,846; 1,705; 1,933 | Yes |
| Scatter a staged read on another goroutine | 1 MiB reads, single | 1,808; 1,660; 1,922 | 1,714; 1,751; 2,199 | Yes, though the unit hides any gain: it takes 22% off the receiving goroutine |
| One `Submit` at a time for a disk's queues (the later VM) | 4 KiB writes, single, 4 queues | 360; 327; 297 | 371; 405; 373 | Yes |
| End a batch at 64 KiB of reads (the later VM) | 4 KiB reads, single | 243; 175; 159 | 181; 226; 172 | No |
| Poll for 150 µs before sleeping, while events are 50 µs apart | Depth 1, single, µs | 187; 171; 141 | 191; 176; 132 | No |
| | 4 KiB reads, single | 154; 179; 196 | 149; 157; 161 | |
| Always poll for 150 µs | Depth 1, mirrored, µs | 406; 362; 350 | 496; 448; 447 | No |

Beyond 8 MiB in flight, a guest's scattered request had become a command for each page. We had blamed the single connection for that.

## Other requests

The shapes of [request-shapes](request-shapes.md#method) with 2 hosts, 1 unit, 6 images and seed 43, alternating with 0.3.0 on tmpfs. **The machine's load was 70-320,** so the rates
differed by up to 40% between runs, and only the CPU times mean anything. They are the agent's µs for each request, unless the row names another process.

| Shape | 0.3.0 | Now |
|---|---|---|
| 512-byte writes | 5.8; 5.7 | 5.6; 5.4 |
| Writes with 1 MiB discards | 8.6; 8.1 | 8.7; 9.2 |
| First writes | 9.0; 9.0 | 10.0; 9.0 |
| 4 KiB reads | 5.9; 6.4 | 5.7; 5.9 |
| NBD, 4 KiB writes | 12.5; 10.8 | 8.7; 8.9 |
| NBD, 4 KiB reads | 7.6; 8.0 | 7.1; 7.0 |
| NBD, 1 MiB writes; reads | 948; 709 | 890; 669 |
| Through the server to a mirrored unit: the servers | 77 | 73 |
| The same to a single replica | 61; 71 | 105; 113 |

At first, 512-byte writes took 6.4-7.4 µs against 4.5-4.9, and NBD's writes 12.7 against 10.2. We suspected the direct wait and the background send, but switching them off changed nothing.
A busy loop starts a goroutine for each call, and the layers added since 0.3.0 had pushed its stack over another doubling: `runtime.newstack` took 20% of the agent. Growing the stack first leaves 1.4%.

The last row is slower than 0.3.0, and saves a third fewer writes on a quiet machine. Each such write now logs the unit's flush counter, which [the wait for the writers](wait-for-writers.md) needs, and an image's overwrite has no other entry to carry it.

## The last comparison

A later quiet EPYC VM, all on tmpfs, with at most 1% of the CPU stolen, three rounds alternating with 0.3.0. The shapes ran two at a time, on a single in-place replica.
It has every change but the mutex for a disk's queues. **Three shapes are slower than on 0.3.0, and the agent's gain does not show in the main job on this machine.**

| | 0.3.0 | Now |
|---|---|---|
| `curlew-peak` at 300,000 writes/s for 5 s, log engine: agents' µs | 28.0; 29.0; 28.6 | 28.1; 28.0; 28.3 |
| Its generators' µs | 20.9; 22.3; 22.0 | 22.5; 22.6; 22.7 |
| Its sync p99, ms | 1,610; 11.1; 11.1 | 26; 14.4; 15.1 |
| 600,000 offered, with the ring: thousands saved, at a p99 of 3-4 s | | 606; 568; 546 |
| One image: thousand 4 KiB writes/s; reads/s | | 429, 404, 390; 243, 175, 159 |
| Thousand requests/s: 512-byte writes | 196; 209; 215 | 210; 210; 190 |
| Mixed sizes | 59; 59; 60 | 57; 65; 57 |
| NBD writes | 138; 132; 125 | 131; 133; 120 |
| NBD reads | 73; 79; 74 | 87; 80; 80 |
| **Writes with discards** | 130; 127; 128 | 111; 120; 111 |
| **First writes** | 161; 160; 162 | 140; 144; 131 |
| **Through the server** | 31; 33; 30 | 21; 20; 18 |

With discards and first writes the unit uses one core in both versions, and takes 7.2-7.8 µs for a first write instead of 6.4. Whether its own work grew, or its batches shrank, is not known.
The direct wait and the prefetches were switched on and off only on the Xeon, so their own effect on the EPYC is not known either.

## What stands in the way

| Miss | Bottleneck | Evidence |
|---|---|---|
| 12.5 µs in the agent | Wake-ups. The kernel has 42% of the agent's time, and the rest is cold | 14.9-16.1 µs on the busy Xeon at the load of 520,000 writes/s, which the switches above show to be 9% less than before. Warm, for one image, the same path takes 4.8 µs |
| 600,000 writes/s | CPU: 55 µs a write fill all 32 cores | On the EPYC with the ring, 575, 533 and 567 thousand were saved, with a p99 of 3 s: hosts 29-30 µs, replicas 24-26 |
| The same with the log engine | Likewise | Of 450,000 offered, 409, 438 and 436 thousand against 0.3.0's 383, 356 and 427. Agents: 22.2, 21.2 and 22.1 µs against 23.0, 24.8 and 22.9 |
| A p99 of 10 ms below that | A sync waits eight times for a core, and behind a unit's long runs | At 75% load, a log-engine unit ran for 53 µs at the median and 1.3 ms at p99; a generator waited 79 µs and 2.3 ms |
| Mirrored writes of one image | The pair | It takes 20 µs a write on 3.8 cores, and 4.2 ms a MiB. The same host saves twice as much to a single replica. With the ring, 1 MiB writes reach 1,230-1,360 MiB/s |
| 1 MiB writes, single | Probably the ring's goroutine, which gathers, copies and checksums | The agent takes 0.8-0.9 ms a MiB, of which the send is under half. Requests with several buffers in the client would save the gather |
| 1 MiB reads | The one connection, with one goroutine at each end | The single unit takes 0.44-0.57 ms a MiB, which is its rate. Four hosts read 3,700-4,300 MiB/s from one ring pair. A second session needs its own registration, and an order behind the first one's writes; it is not built |
| 4 KiB reads | Probably too little overlap: 128 requests pass four stages in two batches of 64 | No stage takes over 3.1 µs, which would allow 320,000/s |
| More queues add nothing | The inode's mutex still covers copy and checksum | 4 queues reach 371-405 thousand writes/s, and one 390-429. One queue already comes within 20% of the limits of the generator (1.9 µs) and the unit (2.2 µs) |
| Depth 1 | Eight wake-ups of idle cores, which are slow on this VM | Six of them, to a single replica, take 141-187 µs; the pair adds 200. With the ring a saved write takes 272-319 µs. The limit of 85 µs was computed for the Xeon, where it takes 147 with the log engine |

## What failed, and wrong guesses

- We expected polling to remove two wake-ups at depth 1. Always polling cost 90 µs instead, probably because the kernel puts a woken process on its waker's core. The commit "Do not poll before the loop sleeps" removes it.
- **The first direct wait cost more than it saved.** Each return to Go's poller let the runtime's monitor thread fall asleep, and the next system call woke it into polling every 20 µs.
  It then woke 450 times a second, for 7.5% of the process.
- **One `runtime.Gosched` does not run the other goroutines.** Every 61st schedule takes the global queue first, where the loop has just put itself. The woken goroutine then waited
  for the loop's timeout of 5 ms. The many-host runs hid that, because a timer tick follows within 1 ms; depth 1 fell to 40% of its rate. The loop now yields twice, and a test counts the timeouts.
- We expected prefetching to save 2 µs. Each layer can prefetch only what it can name, so three rounds of misses remain, and a prefetch still waits for a free page walker.
- We suspected garbage collection for the tail. No process collects during the measured period.
