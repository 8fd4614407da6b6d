# The CPU and the serial stages of a ring pair

## The problem

One pair on tmpfs stopped at about 255,000 writes/s with idle cores, and the ring took 2-3 µs per write more than release 0.3.0. On [separate machines](../time-breakdown.md), its one mirror connection was the limit.
A bare probe of the path takes 14-15 µs per write for both replicas at 1 M/s, and 20-22 at 400,000/s.

The first profile, at saturation, in µs of 15.6 per write:

| Sessions of the primary | Its sender | The secondary's one goroutine | Destaging, both | Sweeps, both | Scheduler and the rest |
|--:|--:|--:|--:|--:|--:|
| 5.6, of which 2.4 at the store's lock | 2.2 | 2.5 | 2.1 | 1.5 | 1.7 |

## Method

```sh
fencefs bench --workload curlew-peak --unit-engine ring --interface vhost-user --unit-replicas 2 --unit-dir /dev/shm --set warmup_s=2 --set duration_s=4 FIELDS
```

| Case | Fields |
|---|---|
| Saturated | `units=1 images=250 rate_ops_per_s=0` |
| Light | `units=1 hosts=16 images=250 working_set_mib=1 rate_ops_per_s=12000` |
| One processor | The same at 37,500/s with `GOMAXPROCS=1`: a sixteenth of Curlew at 600,000/s |
| All of Curlew | `working_set_mib=1 rate_ops_per_s=600000` |
| Depth 1 | One host and image, `queue_depth_per_host=1 sync_every_writes=1 wait_for_sync=true`, closed loop |
| 1 MiB | One or four hosts and images, sequential at depth 16, `working_set_mib=256`, closed loop |

**Every figure is from tmpfs.** CPU is that of both replicas. No run had a violation.

## Each change by itself

A 32-core Xeon VM with AVX-512, at a load average of 50-300 from other work, so rates vary by a third and only CPU times are close. Three alternating runs, unless a row has fewer.

| Change | Case | Before | After |
|---|---|---|---|
| Four connections | Saturated, 8 hosts: thousand/s; µs | 150, 163, 256; 11.6, 12.9, 12.9 | 177, 225, 264; **13.1, 13.9, 13.7** |
| A session's consecutive writes are one record | The same | 201, 214, 256; 13.3, 14.0, 13.8 | 228, 285, 310; 11.9, 12.5, 12.8 |
| A record is copied to the stream outside the store's lock | The same, at a higher load | 108, 105, 137; 13.5, 12.8, 12.7 | 151, 128, 137; 11.9, 13.4, 12.5 |
| The caller sends barriers, replies and lone responses | Depth 1: sync p50 in µs; CPU | 128, 122, 188; 131, 127, 194 | 80, 106, 94; 62, 94, 79 |
| | Light: µs | 33.0, 35.8, 38.9 | 26.7, 29.7, 27.0 |
| Background work on tmpfs yields to the network | One processor: sync p99 in ms | 9.6, 11.7, 11.8 | 4.4, 4.2, 4.7 |
| Data-In is written from the read's buffer | 1 MiB reads: MiB/s; µs | 1,497, 1,277, 1,298; 931, 1,112, 1,212 | 1,769, 1,373, 1,379; 831, 974, 916 |
| A busy session's large reads run concurrently | The same | The cell above | 1,585, 1,492, 1,464; **1,068, 1,171, 1,252** |
| A table page's record without a branch per entry | Its share of one profile | 2.7% | 2.0% |
| A radix sort of the sweep's keys | The same | 1.3% | 0.5% |
| One 64-byte store per cache line of the log | One store alone, five runs: µs | 1.80-1.96 | 1.56-1.83 |
| The cipher with VAES and AVX2 | 32 KiB, one run: µs | 17.6 | 9.6 |

- **Four connections cost about 1 µs on one machine,** because batches are smaller and more goroutines sleep. They are for real links, which this machine cannot imitate.
- **Concurrent reads showed no clear gain here,** where the agent is the limit. They stay because one goroutine's copy, checksum and send take 550 µs per MiB, which would cap an image at 1,800 MiB/s.
- **`runtime.Gosched` does not yield to the network,** because the scheduler polls it only without a runnable goroutine. Package `yield` waits for a ready descriptor instead.

A later comparison on a quiet EPYC, with all of these changes and three alternating runs: saturated, 275,000, 277,000 and 266,000/s at 17.1-17.7 µs, against 265,000, 290,000 and 283,000 at 12.2-12.8 µs for 0.3.0.
With eight processors for each replica it was 288,000-316,000. At depth 1 the sync p50 was 215-244 µs against 299-315. All of Curlew saved 546,000-606,000 of 600,000/s, at 22-25 µs and a p99 of 2.8-4.0 s.

## Several connections

| Design | Verdict |
|---|---|
| A stream for each range of addresses | A secondary would no longer have a prefix of the records, on which the lineage rests |
| Numbered batches, each applied by its connection's goroutine in turn | Every batch would add a wake-up to the serial stage |
| Numbered batches, with one applier and a goroutine for each connection that decrypts one batch ahead | Chosen. The kernel's buffers do the reordering. A batch says whether the next follows on its connection, and the applier then reads that itself |
| The same, and a late batch is sent again on another connection | Not built. Without it, a retransmission timeout on any connection stalls the stream |

A connection that is ahead is not read, so its silence shows nothing. The first version asked it nonetheless whether a stream had been given up; a test that never ended showed that.

## On a quiet machine

A 32-core EPYC VM with VAES but no AVX-512, alternating with 0.3.0 (23bc6d2, `in-place`). The host stole 0-4 cores. This was before the AVX2 cipher and the copy outside the lock, and one run of three had `perf`.

| | 0.3.0 | Ring | Target |
|---|---|---|---|
| Saturated: thousand/s | 284, 269, 279 | 259, 256, 274 | 400 |
| Its CPU, µs | 12.7, 13.1, 12.8 | **19.7, 18.9, 18.2** | |
| All of Curlew: thousand/s; µs | | 575, 533, 567; 23.9, 25.8, 24.1 | 600; 17 |
| Depth 1: sync p50, µs | 348, 332, 315 | 258, 227, 215 | 85 |
| 1 MiB writes, MiB/s: one image; four | | 1,232, 1,357, 1,320; 1,079, 1,430, 1,217 | 2,000 |
| 1 MiB reads, four images | | 3,734, 4,071, 4,283 | 3,000 |

## What stands in the way

- **Sleeping and waking.** On that EPYC, a depth-1 flush takes 160-190 µs of CPU for three wake-ups, against 62-94 on the Xeon. At saturation the context switch and the wake-up were 16% of the profile, and the scheduler 13%.
  The stages of 0.3.0 are cheaper there because they never sleep and take megabytes at a time.
  Batches of 512 KiB took 11.0, 11.3 and 13.3 µs on the Xeon, against 11.7, 11.7 and 13.7. They need larger frames than `fencefs-mirror/2` has, and a trial on real links.
- **Four processors.** `bench` gives a replica four, and the primary used 3.2 of them: 4.7 µs in sessions, 4.3 to encrypt and send, 1.6 in the background, and 1.5 in the scheduler. 400,000/s needs 10 in all.
- **1 MiB writes** saturate no stage: per MiB, the applier takes 470 µs, the primary's lock 310 and a destager 215, of 760. We infer, without a trace, that the stages wait for each other's wake-ups.
- **The ring's background work on tmpfs** is 2.4 µs per write of a pair, half of it the sweep. On the Xeon a light pair takes 27.0 µs against 0.3.0's 28.2 (one run), but one processor takes 15.3-16.4 against 13.7-15.2.

## What failed

| Attempt | Result |
|---|---|
| On one processor, ready sessions run before a barrier is sent, to share it (a3177660) | 14.6, 15.2, 16.1 µs before; 14.6, 15.3, 16.3 after |
| Non-temporal stores for table pages, and a prefetch of the replaced entry | No change in the profile |
| Ordinary stores to the mapped log | 1.98-2.17 µs instead of 1.80-1.96 |
| A prefetch of the source in destaging | 1.75-1.85 |
| A log of 256 MiB on tmpfs; a sweep that starts later | 0.5 and 0.25 µs less, in one profile each. Not adopted: the first doubles the memory of a small store, and the second leaves less time for a sweep |

Wrong guess: that the gap to 0.3.0 was the second copy. The sweep costs as much: it rewrites two pages for each changed region in every half pass of a short log.
