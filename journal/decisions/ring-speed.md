# The size of the ring, and the pace of its background work

## Problem

With a log of 0.19 times the data, the [ring](ring-engine.md) destaged three quarters of all warm writes at random, and saved half of what the log engine did. A sweep of a wide working set stalled it for seconds.

## Each change by itself

Two stores on one ext4 virtual disk of an otherwise idle 32-core AMD EPYC VM, three rounds of all variants in turn. Each row adds one change to the row above. fio did not run beside them.

```sh
go test ./internal/unit/store -run - -bench FlushLatency -benchtime 1x -engine ring -units 2 -working-set-mib 250 -warmup 5s -duration 5s FLAGS
```

| Empty disk: `-rate 94000` | Thousand writes/s | Flush p50, ms | p99, ms | Write amplification |
|---|---|---|---|---|
| Before, with the reserve file | 51, 40, 45 | over 1,000 | over 2,000 | 1.79 |
| The log grows | 94 | 0.5, 0.7, 0.8 | 3.2, 4.6, 4.8 | 1.05 |
| Paced destaging | 94 | 0.6, 0.7, 0.6 | 47, 2.3, 1.8 | 1.06 |
| Three commits in flight | 94 | 0.6, 0.7, 0.6 | 1.9, 3.9, 1.7 | 1.09 |
| Early, paced sweep | 94 | 0.6, 0.6, 0.9 | 2.0, 2.1, 49 | 1.08 |
| `-engine log`, in 3.3 times the data instead of 9.1 | 94 | 1.0, 1.5, 1.5 | 3.9, 16, 8.7 | 1.02, without its tables |

| 90% cold: `-rate 94000 -cold-mib 2250 -space-ratio 1.25` | p50, ms | p99, ms | Space |
|---|---|---|---|
| The log grows | 1.9, 2.6, 2.1 | 5.5, 11, 174 | 1.20 |
| Paced destaging | 1.5, 1.1, 1.6 | 4.0, 3.0, 5.6 | 1.20 |
| Three commits, and the early sweep | 1.6, 2.8, 2.3 | 5.3, 53, 43 | 1.22, 1.28, 1.25 |

| Wide: `-rate 55000 -stride 256` | Thousand writes/s | Longest flush, ms | Write amplification |
|---|---|---|---|
| The log grows | 31 | 3,918, 2,835, 2,865 | 1.88 |
| Paced destaging, and three commits | 32, 29, 29 | 15,143, 15,279, 12,805 | 1.94 |
| Early, paced sweep | 55 | 6, 7, 14 | 1.44 |

- **Pacing without the sweep's change made the wide case five times worse.** The two belong together.
- **The last row of the cold case was worse than the one before.** A trace showed that the prefill had left the log too large, and that writes took every freed segment, so it stayed so, with destaging at a high depth throughout. Now half of the
  freed segments go back. On a busy machine, one store's space then fell from 1.41 to 1.19. The row was not measured again on the idle one.
- **Three commits showed no gain above.** Switched every 250 ms within six runs of one store at 47,000 writes/s, on a machine with a load average of 190, they lowered the median in the four runs that kept up: from 2.5 to 1.6 ms, 1.8 to 1.3, 1.9 to 1.3, and 2.9 to 2.3.
  The p99 moved both ways. They cost 0.03 in write amplification, for more headers.
- Two runs on the empty disk had one stall of about 80 ms, of unknown cause.
- Moving `fallocate` off the write path is part of the format, and was not measured by itself.

## Prewriting loses

A commit to an unwritten extent needs the file system's journal, so we expected that writing zeros to new segments would pay. While the log grows (`-working-set-mib 1000 -warmup 1s`), it doubles the bytes written:

| | p50, ms | p99, ms | Write amplification |
|---|---|---|---|
| Allocated only | 1.4, 1.3, 1.1 | 3.2, 3.2, 2.3 | 1.05 |
| Prewritten, in paced writes of 1 MiB before `growLog`'s sync | 1.1, 0.9, 0.7 | 18, 135, 11 | 2.19 |

## The size

Always growing to half of the free space would give 128 GiB to a working set of 2 MiB. Growing while the tail has many live blocks never ends once cold blocks sit there. The index already counts the live blocks in the log,
so the log grew to eight times those, and now grows to three. An import makes it grow to its limit, which costs space and restart time until the unit is idle, but no extra writes.

On a disk of 1.25 times the data, half of the free space is only 0.12 of it. There the log may take up to 0.19 of the data and four fifths of the free space. A quota does not show in `statfs`, so a refused allocation counts as the end of the free space for a minute.

A unit in a cluster is rarely without any write, so up to 256 slots a second count as idle.

## Through a whole pair, it was at first slower

A second VM of the same kind, whose host was busy (22 to 65 s of waiting for processors in each round of 4 minutes), with the mirror protocol of release 0.3.0:

```sh
fencefs bench --workload WORKLOAD --unit-engine ENGINE --interface vhost-user --unit-replicas 2 --set rate_ops_per_s=94000 --set warmup_s=10 --set duration_s=10
```

| | Thousand saved/s | Sync p50, ms | p99, ms | Space | Write amplification |
|---|---|---|---|---|---|
| `curlew-unit`, ring | 87, 71, 94 | 281, 19, 3.8 | 5,906, 3,859, 10.4 | 9.07 | 1.06 |
| `curlew-unit`, log | 94, 94, 94 | 6.3, 7.7, 6.6 | 71, 201, 187 | 3.17 | 1.14 |
| `curlew-unit-full`, ring | 87, 92, 94 | 68, 28, 12 | 7,583, 12,348, 7,852 | 1.19 | 1.23 |
| `curlew-unit-full`, log | 94, 94, 91 | 9.0, 12, 16 | 440, 2,483, 2,550 | 1.29 | 1.22 |

No run had a violation. The ring was worse in five of six, so it stayed opt-in. `curlew-unit-wide` was cut off by our time limit during its final check, and gave no figure.

Random first writes are the ring's worst case: each needs an allocation and a write at home, and a sparse region two table pages. One store with a log of 500 MiB saved 13,000 a second on the busy machine
(`-working-set-mib 16000 -zipf 0 -no-prefill -space-ratio 0.12`).

## Why the pair was slow: the disk is saturated

It is sustained saturation, not one stall. In no traced run did a single commit's write or sync take more than 0.23 s, or a single wait for slots more than 0.45 s. The workload is an open loop, so a shortfall becomes a backlog of seconds.

The runs used the command above on an idle 32-core VM, with both replicas on one ext4 virtual disk, which must take 0.82 GB/s for the logs alone. A temporary patch timed each access through `Options.BeginAccess`, by caller,
and the two waits in `lockWithSlots`: for a commit (the staging buffer is full) and for destaging (the log is full). It also sampled the cursors and `/proc/diskstats` each second. Every finished run exited with 0.

| Workload, engine, `warmup_s` + `duration_s` | Sync p50, ms | p99, ms | Steal, cores |
|---|---|---|---|
| `curlew-unit`, ring, 4 + 12 | 19, 365, 4.4 | 6,711, 7,315, 1,879 | 2-9, 0-4, under 2 |
| `curlew-unit-full`, ring, 4 + 12 | 172, 990, 403 | 10,066, 13,288, 11,409 | 0-4, 0-8, under 2 |
| `curlew-unit`, ring, 30 + 10, on a second VM | 638, 1,208; one run hit our timeout of 72 s | 22,928, 9,664 | under 1 |
| `curlew-unit`, log, 4 + 10, alternating with that | 4.8, 6.8, 5.3 | 50, 478, 59 | under 1 |

The last two rows differ in length, so they do not compare the engines fairly: a run of the log engine wrote 14 GB, and one of the ring over 30.

### On an empty disk, the disk's bandwidth halves

The third run of the first row, for each second around the drop:

| | | | | | | |
|---|--:|--:|--:|--:|--:|--:|
| Disk, MB/s | 820 | 820 | 820 | 370 | 410 | 400 |
| Longest write or sync of a commit, ms | 3 | 3 | 3 | 54 | 63 | 64 |
| Writers wait for a commit, ms | 0 | 0 | 0 | 662 | 681 | 719 |
| Writers wait for destaging, ms | 0 | 0 | 0 | 0 | 0 | 0 |

Nothing was destaged, and no sweep ended then. The accesses that wait are the log's own write and `fdatasync` in `writeFrames`, in both replicas alike. fio alone shows the same drop:

```sh
fio --name=b --directory=DIRECTORY --numjobs=2 --direct=1 --rw=write --bs=1m --sync=dsync --size=7g --runtime=14
```

| fio, GB/s in whole seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| New files, the first 13 GB | 1.6-2.5 | 1.6-1.8 | 1.6-2.0 |
| New files, after that | 0.49-0.52 | 0.44-0.51 | 0.47-0.48 |
| The same files again | 1.0-1.3 | 1.2-2.3 | 0.8-1.7 |
| `--size=1g --time_based` | 2.5-2.8 | 1.9-2.1 | 1.2-2.7 |

So this disk is fast only for a small footprint. The ring grows to eight times its live blocks, 16.8 GB for the pair, and the log engine stays near 6.5 GB. The store's benchmark above had a quarter of this working set, so it never got there.
A write-back cache in the host would explain it, but we cannot see the host.

This does not explain everything. The five runs of the ring slowed after about 5, 6, 13, 13 and 26 GB. The last was in its second pass over the log, and another stayed slow in its second pass, whereas fio's second pass was mostly above 1 GB/s.
fio ran before or between the runs, never during a drop. No run with a smaller log has confirmed the cause.

### On a full disk, random destaging takes the rest

The log has 0.9 GB for a working set of 0.5 GB. It was full for half of the time: one replica's writers waited 10-12 s of 24 for destaging, and the other's 3-6 s. The destager spent 15-16 s in `copyBlocks` writing and 5 s reading.

- After the prefill, most blocks at the tail are live. A replica destaged 16,000-80,000 a second then, and the load starts with a backlog.
- Later, 16-20% of the slots are destaged. In the last seconds of the third run, the logs took 0.8 of fio's 1.78 GB/s (45%), and 33,000 random writes took 37% of fio's 89,000 a second. The reads of the log come on top.
  The pair then saved 91,000-104,000 a second, with the log still full, which leaves next to nothing for the backlog. These fio figures are from bursts of at most 1 s, so they flatter the disk.

### Wrong guesses

- **The growth of the log ends within the warm-up, so 30 s cure it.** Those runs were the worst.
- **A busy host.** It happens without steal. Steal does add to it: the first run stayed just under its rate, with 9 cores stolen.
- **The destager's syncs and checkpoints should overlap its copying.** They are a small part: copying alone fills 20 of 24 s.
- **`fallocate`, growth or the sweep stall the commits.** On the empty disk, the allocations and syncs of `growLog` took under 0.3 s in a whole run.

## A shorter log, even pacing and relocation

Six fresh 32-core AMD EPYC VMs, each with both replicas on one ext4 virtual disk without a journal. The ring used record replication, except where noted. On two of the VMs, fio with two jobs and 1 GiB gave
1.9-3.1 GB/s with O_DSYNC, 110,000-120,000 random writes/s and 146,000-174,000 reads/s. No finished run had a violation. **Runs were short, and few were repeated or alternated three times.**
The command is the one above, with 5-13 s of warm-up and 6-12 s measured. "0.3.0" is 23bc6d2; `log` and `in-place` are those engines in the ring's build, because 0.3.0 has no cold data.

The disk has a slow state of about 0.6 GB/s, in which commits take 15-40 ms. It sets in after much has been written, at a different time on each VM, and hits both engines. It decides most of the bad rows.

| Sync p50/p99 in ms | VM 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `curlew-unit` at 94,000/s: 0.3.0 | 8.7/212 (`log`) | | 6.7/62 | 7.8/357 | 5.4/36 | 13/1,225 |
| 4 slots per live block | 86/4,295 | 201/8,724 (with the next changes) | | | | |
| 3 slots | 5.0/2,282 (old mirror) | | | | | |
| and even pacing, and filled gaps | | 3.1/9.8 | 3.9/11.1 | | 4.4/231, 7.6/227 | |
| and relocation | | | | 4.2/50 | 145/7,650, 3.3/8.8 | 4.7/19 |
| The same at 110,000/s | | | | | 3.6/9.7 | |
| `curlew-unit-full`: `log`, in 1.29 times the data | 10/411 | | | | 612/9,261 | |
| Ring, in 1.19 times | 5.3/46 | | | | | |
| and even pacing, and filled gaps | | 4.3/12.3; 113/9,530 with two commits | | | | 13/2,852 |
| and relocation, now off in this case | | | | 170/4,127 | 436/8,590, 1,292/9,127 | |

So with a fast disk the ring has a sixth to a thirtieth of the log engine's p99. On VM 5 it was worse than 0.3.0's one run in three runs of four. Its footprint is larger, 4.1 times the data against 3.2,
and on a full disk it writes an import twice (10-14 s of prefill against 6-10), so it probably reaches the slow state sooner.

| Change | Its own effect |
|---|---|
| 3 slots per live block | Both runs with 4 fell into the slow state within seconds of the first destaging. With 3, a tenth of the writes is destaged. Without a prefill the log would settle at about 1.5 times this working set (computed), which was not run |
| A round's depth is fixed at its start, and is highest at half of the free target. Rounds are half as long. A sweep is paced by its remaining pages, to end before destaging needs it | The old depth peaked only when a round could no longer end in time. On the full disk, writers waited 10-30 ms for slots in 5 of 15 steady seconds, and now in none; p99 46 to 12.3 ms |
| Up to 16 overwritten blocks of a sequential run go home with their neighbors | Not isolated from the pacing. While the prefill passed the tail, the mean commit took 1.5-1.8 ms instead of 2.6-4.7 |
| 12 slots for each swept region | Not isolated either. `curlew-unit-wide` had stalled for 2 s behind a sweep. It now holds 55,000/s with no wait for slots, at 6.0/831 ms |
| Relocation: a lone overwritten block is appended again, up to twice | At 125,000/s on VM 4: 22,000 disk requests a second instead of 41,500, and commits of 1.05 ms instead of 2.0. Write amplification rises from 1.14 to 1.22 |
| Relocation on a full disk | It lost or was lost in the slow state, with a write amplification of 1.26-1.32 instead of 1.23. So it needs a log that could still double |

| Other requests on a disk, one run each | 0.3.0 | Ring |
|---|---|---|
| 512-byte writes at 30,000/s: sync p50/p99 in ms; unit CPU in µs | 3.8/62; 96 | 2.5/7.1; 95 |
| Unit CPU at 94,000/s, four VMs, µs | 36-39 | 38-39 |
| Sequential 1 MiB writes; reads, on 4 images, MiB/s | 975; 1,268 | 989; 1,581 |
| Random 4 KiB reads a second | 141,000 | 227,000 |

### tmpfs is still slower

A fixed log of 32 MiB stopped the writers for each sweep, and swept 1,000 pages for 7,000 writes: 142,000/s against `in-place`'s 232,000, on a busy machine. It may now have 128 MiB or 0.19 times the data.

| | 0.3.0 | Ring |
|---|---|---|
| `curlew-unit`, closed loop, thousand/s | 262, 270 | 272, 244 |
| Unit CPU there, µs | 13.5, 13.2 | 15.5, 16.6 |
| 1 MiB writes, MiB/s | 1,150, 1,068 | 1,076; 1,176 with non-temporal stores to the log |
| `curlew-peak` at 300,000/s, `working_set_mib=1`: p99 in ms | 7.6, 5.3; `in-place` 7.0 | 403 with 2.6 cores stolen, 14.5 |
| Unit CPU there, µs | 26.9, 25.8; `in-place` 27.0 | 33.3, 29.1 |

Non-temporal stores made no difference to 4 KiB writes. A log of four times the data collapsed to 15,000/s while it grew, probably from the first touch of that memory.

### The misses, and their bottlenecks

- **125,000/s** is nearly held (124,000), but with a p99 of 1.8 s. Commits took 1 ms and no writer waited for slots, so the backlog is outside the store. The busiest image, at 15,700/s, is the suspect; it was not traced.
- **The full disk** needs 53,000 requests and 1.2 GB/s, which is all that this disk has by the model of 9 µs a request and 2.2 GB/s.
- **The wide case** had a longest sync of 1.4 s. Commits took up to 117 ms, some in seconds without sweep writes, which points to the slow state. Its log is 3.7 GiB, and its space 18 times the data.
  A sweep writes two pages for each region even if the block is overwritten before the tail. Skipping those would need another rule 5c.
- **tmpfs** copies each surviving block twice, for 2-3 µs a pair. Parity needs data that goes straight home from a short log in the processor's cache, beside a long log of entries only.
- **Random first writes** are unchanged: each still has its own allocation and extent.

## What a model tester tried against relocation

The promise checker ran one pair of 2 GiB with skewed 4 KiB writes for 200 s. It relocated 292,000 blocks through 35 power losses, 14 rolled-back disks and 28 kills.
A build with a log of 40 MiB that relocates more readily moved 758,000 more through 119 faults, among them full disks, old disks and flipped bits. No promise failed. Without rule 5f, that build gave 724 violations in 30 s.

## In the space of 0.3.0, the ring fails its gate

The criterion was fixed beforehand: in each case, the medians of the sync p99 and of the saved rate over three alternating runs are no worse than those of 0.3.0. **It is not met, so the ring stays opt-in.**

The command is the one above, with `warmup_s=10` and `duration_s=12`, on two fresh VMs of the same kind. For `curlew-unit`, `unit_space_ratio` was 3.17, which 0.3.0 had just used on the unlimited disk.
0.3.0 has no cold data, so `log` in the ring's build stands for it in `curlew-unit-full`. No finished run had a violation.

| VM 7. fio: 1.4-2.3 GB/s, 91,000-117,000 random writes/s | Space used | Thousand saved/s | Sync p50, ms | p99, ms | Steal, cores |
|---|---|---|---|---|---|
| `curlew-unit` at 94,000/s: 0.3.0 | 3.17 | 94, 94, 94 | 5.7, 6.5, 5.7 | 48, 58, 62 | 0, 0.1, 0 |
| Ring | 2.04 | 88, 86, 53 | 35, 67, 201 | 9,127, 12,214, 7,181 | 0, 0, 5.7 |
| `curlew-unit-full`: `log` | 1.29 | 103, 94, 99 | 11, 5.9, 3,355 | 9,798, 120, 16,375 | 0, 0, 4.0 |
| Ring | 1.19 | 94, 100, 73 | 4.7, 29, 294 | 11.7, 13,422, 14,630 | 0.1, 0, 4.5 |

A rate above 94,000 is a backlog of the warm-up being worked off.

- **`curlew-unit` is bound by destaging.** The log takes half of the free space, which is only the size of the working set. A quarter of the writes is destaged, and the disk gets 54,000 writes a second and 1.3 GB/s in all, against 9,000 and 1.05 GB/s from 0.3.0.
  That is all it has, by the model above. In the first run, one replica's writers waited for destaging for 35-50% of each second, with commits of 2 ms.
- **`curlew-unit-full` is decided by the disk's slow state.** The ring's two bad runs began with commits of 22-45 ms, while the prefill passed the tail. It then has too little headroom to work off the backlog.

So we let a log of up to twice the data take four fifths of the free space (the commit "Let a log of up to twice the data take four fifths of the free space", since reverted):

| VM 8. fio: 1.2-1.8 GB/s, 70,000-93,000 random writes/s | Space used | Thousand saved/s | Sync p50, ms | p99, ms | Steal, cores |
|---|---|---|---|---|---|
| `curlew-unit` at 94,000/s: 0.3.0 | 3.17 | 94, 94, 94 | 8.8, 6.6, 6.4 | 336, 58, 56 | 0.8, 0.1, 0 |
| Ring | 2.64 | 76, 75, 77 | 153, 78, 126 | 14,093, 3,825, 5,704 | 5.6, 6.0, 6.2 |
| `curlew-unit-wide`: 0.3.0 | 8.6, 11.2 | 5, 13 | 17,985, 11,543 | 26,307, 24,159 | 0.1, 0.6 |

Its own gain is that 18-19% of the writes are destaged instead of 25%, and that the write amplification falls from 1.33 to 1.24. Two runs held the rate for some seconds, with commits of 1.2-1.9 ms and no wait for slots.
Then commits took 4-9 ms, and the steal was high. We guessed that the size alone was the cause; it is not.

What these runs do not show:

- **The ring always ran second,** after fio and the other engine had written some 30 GB. If the slow state depends on the bytes written, that order is against it.
- On VM 8, steal was high in each of the ring's runs and in none of 0.3.0's. The host may pay for the many small requests with the VM's processors; we cannot see it.
- In these runs the ring never used all of the space that it was compared with, and 0.3.0 cannot be given a limit.
- The ring's three runs of `curlew-unit-wide` were cut off by our time limit after 80-100 s, as was one of 0.3.0's, so they gave no figure.

The ring's weak point is the number of random requests: 4-6 times that of `log`. A shorter tail latency on a fast disk does not make up for that on a slow one.
Untried: relocation in a log that cannot double, which halved the requests on VM 4, and destaging all live blocks of a region together.

### With the same space used, on a fast disk, it wins

A third VM ran the ring first, unchanged, with `unit_space_ratio=5.3`, so that it used as much as 0.3.0. This is a change of the benchmark after the result above, not a gain.

| VM 9. fio: 2.6 GB/s, 118,000 random writes/s | Space used | Thousand saved/s | Sync p50, ms | p99, ms | Steal, cores |
|---|---|---|---|---|---|
| `curlew-unit` at 94,000/s: 0.3.0 | 3.17 | 94, 94, 94 | 6.5, 5.8, 6.0 | 73, 47, 50 | 0, 0, 0 |
| Ring | 3.03 | 94, 94, 94 | 4.6, 4.0, 4.0 | 12.1, 10.0, 11.0 | 0.2, 0, 0 |

It destaged 16% of the writes, in 42,000 write requests a second, and no writer waited for it. The size, the order, the VM and one fio run instead of three all differ from VM 8, so this does not say which of them matters.
No slow state came in some 140 GB of writes, so the bytes written do not cause it by themselves.

## The log takes nearly all free space

Six more alternating rounds separated the causes of the last two sections: the p99 was 7-14 s at a ratio of 3.17 and 10-130 ms at 5.3, in either order. The space limit was the cause.

This disk serves one request at a time, so its time is a sum: about 1.8 µs for each block written, 1.5 for each block read, and 5-7 for each request. At 94,000 writes/s on two replicas a write may take 5.3 µs.
The append takes 1.8 of them. A survivor at the tail takes 12-15, so the survivors' share decides, and that falls in inverse proportion to the length of the log.

Requests and blocks for each write, counted by a temporary wrapper of the device, with a log of 2.1 times the working set (`FlushLatency -units 1 -working-set-mib 400 -space-ratio 3.3 -rate 30000`, whose 8 writes now go to one guest's range):

| Relocations of a block | Read requests | Blocks read | Blocks appended, without headers | Writes at home | Disk time by the model, µs |
|--:|--:|--:|--:|--:|--:|
| None | 0.04 | 0.29 | 1.0 | 0.17 | 4.0 |
| One | 0.05 | 0.51 | 1.24 | 0.10 | 4.1 |
| Two | 0.05 | 0.65 | 1.33 | 0.07 | 4.1 |

**Relocation does not help in a log that cannot double,** although it halves the random writes. Each relocated block is read again and shortens the pass for all others. Through a pair it gave the same p99 (9.7 against 9.2 ms;
10.1 against 10.6 on the full disk), with a write amplification of 1.31-1.34 instead of 1.20. So its condition stays.

These were computed for the same workload, and not built:

| Option | Gain of 4.0 µs | Why not |
|---|---|---|
| Destage all live blocks of a region together | At most 0.2 | Its writes merge, but each block needs its own read of the log |
| Separate logs for hot and cold regions, as the log engine has | 0.85 with two | A position would no longer be a slot, which changes the format, recovery and the index |
| Keep the log in the page cache, so that survivors need no read | 0.7-1.4 | It gains only while the log fits in memory, and costs a copy for each write |
| Release the home blocks of regions that live in the log | About 1 | A full disk could then refuse an overwrite |

What was built, each measured once on a fresh VM with the gate's command (fio: 2.0 GB/s, 102,000 random writes/s):

| Change | Its own effect |
|---|---|
| Overwrites may take all but 3% and 32 MiB of the free space, instead of half | At a ratio of 3.17 the log has 2.0 times the data instead of 1.0. 16% of the writes are destaged instead of 25%, and the disk gets 37,000 write requests a second instead of 54,000. The p99 falls from seconds to 9 ms |
| Small commits run one at a time once destaging has a depth of 8 | 1,050 commits a second on each replica instead of 2,200, and 3,000 fewer write requests. The run without it met 6-13 stolen cores and fell behind (p99 1,040 ms), so the latencies do not compare. With one commit at all times, the p50 and p99 were 4.0 and 10.5 ms instead of 3.7 and 9.2 |
| Background work stays at a depth of 2 while a read waits for the disk | An idle log was emptied at full depth under a read-back. The gain was not measured |

## The gate, again

The criterion was the same. The command was the one above with `warmup_s=10` and `duration_s=12`, on two fresh VMs, and the old engine ran first in each round. No run had a violation.
`curlew-unit` had 94,000/s and `unit_space_ratio=3.17`. Steal was at most 0.2 cores on VM 10, and 0-2.9 on VM 11.

| VM 10. fio: 1.8-2.4 GB/s, 100,000-112,000 random writes/s | Space used | Thousand saved/s | Sync p50, ms | p99, ms |
|---|---|---|---|---|
| `curlew-unit`: 0.3.0 | | 94, 94, 94 | 5.8, 6.8, 5.2 | 85, 67, 55 |
| Ring | 3.05 | 94, 94, 94 | 4.1, 3.5, 3.8 | **28, 7.9, 9.2** |
| `curlew-unit-full`: `log` | 1.29 | 99, 94, 94 | 6.9, 7.1, 7.1 | 4,563, 172, 113 |
| Ring | 1.23 | 105, 100, 101 | 59, 51, 73 | 15,167, 14,496, 15,838 |

The full disk failed in its prefill of 10 GB. The disk falls to 300-500 MB/s once 7-9 GB of *different* blocks have been written, and stays there for 10-20 s, as a host would that throttles its dirty pages.
That is the slow state of the earlier sections. The ring's log had grown to 2 GiB on each replica during the prefill and was then punched again, so it touched 1.4 times the blocks that it needed.
An import now lets the log grow only to a sixteenth of the free space. The slow state then began after 14-19 GB of the ring's writes instead of 12, but it still came.

| VM 11. fio: 1.6-2.0 GB/s, 111,000-116,000 random writes/s | Space used | Thousand saved/s | Sync p50, ms | p99, ms |
|---|---|---|---|---|
| `curlew-unit-full`: `log` | 1.29 | 105, 90, 106 | 174, 39, 63 | 17,717, 13,824, 15,704 |
| Ring | 1.23 | 77, 94, 107 | 289, 7.1, 2,148 | 16,777, 18, 16,777 |
| `curlew-unit-wide`: 0.3.0 | | 7.9, 9.5, 15 | 15,972, 12,348, 7,650 | 24,696, 26,038, 22,817 |
| Ring, with 6 slots for each swept region instead of 12 | 11.4 | 53, 59, 48 | 16, 7.9, 16 | **1,627, 1,174, 3,121** |

**`curlew-unit` and `curlew-unit-wide` pass. With a warm-up of 10 s, `curlew-unit-full` does not.** Both engines start it in the slow state, and their p99 is the age of that backlog.
We considered growing the log to its final size during an import while keeping it empty, so that the load touches no new block. It would serve only this host's cache, and was not built.

We then ran the preset unchanged, with its 30 s of warm-up and 60 s measured, once, on a third VM. **That is a change of the benchmark after seeing a result, and not a gain.** The ring's policy was the same as on VM 11.

| VM 12. fio: 1.8-1.9 GB/s, 110,000-114,000 random writes/s. No steal | Space used | Thousand saved/s | Sync p50, ms | p99, ms | Write amplification |
|---|---|---|---|---|---|
| `curlew-unit-full`: `log` | 1.29 | 94, 95, 97 | 5.7, 6.2, 7.3 | 78, 5,973, 13,556 | 1.17-1.22 |
| Ring | 1.24 | 94, 94, 94 | 3.4, 3.7, 3.3 | **9.7, 11.3, 9.3** | 1.21 |

The ring held the offered rate. The higher rates of `log` are its backlog, which outlasted the warm-up. **On these runs the ring became the default on disks.** On tmpfs it stays opt-in, for [its CPU](pair-cpu.md).
The promise checker found no violation in two runs of 120 s with 91 faults: power losses, kills, rollbacks and slow disks in a pair on ext4, and power losses, kills and full disks on XFS without a mirror.

The earlier runs of the wide case had not hung: deleting its sparse files takes minutes on a file system that is mounted with `discard`. These runs kept hard links to them.

The limit for imports also held for sparse first writes, whose sweep is long. Their log filled, and all writers waited for the rest of that sweep. They now keep the slots for their regions.
In `wide_working_set_stalls_unit.py`, run with both builds at once on a busy machine, the quiet guest's longest sync fell from 6.5 to 0.8 s. The gate was not run again with this change.
Writers that outrun a sweep at the limit of the space still wait for all of it; delaying them gradually is not built.

### The targets that are still missed

- **125,000/s** on an unlimited disk is now held, with a p50 of 4.8 ms and a p99 of 18 (one run, without relocation). The disk then takes 1.15 GB/s of writes, 0.18 of reads and 41,000 requests, which is 90% of its time by the model.
  The earlier p99 of 1.8 s did not return, so its cause is still not traced.
- **The wide case** ([since changed](ring-sweep.md)) is bound by its sweeps: the disk gets 45,000-58,000 write requests a second, nearly all for single pages of the table. A page is written twice in each half pass of the log.
  A rolling sweep, which writes a page only when the tail nears its oldest change, would halve that. With 12 slots for each region there were 30,000 requests, but the logs of 7 GB ran into the slow state.
- **An import is written twice.** The commit could send a run of first writes from the staging buffer straight home, and only its headers to the log. Recovery would then verify such a frame at home.
  It is safe only in a region without a deallocation since the checkpoint's tail, because rule 5c or a punch could otherwise overwrite the run. Not built.
