# The runs behind the figures of 0.5.0

[performance.md](../docs/performance.md) has the commands. Each section ran on a fresh, otherwise idle VM with 32 AMD EPYC vCPUs and 128 GiB, in three rounds, with 0.3.0 (23bc6d2) first in each.
Every finished run exited with 0, without a violation or an unexpected error. Steal is in cores, over the whole run. CPU is in µs per request: generators + agents + replicas + servers.
A search lists each step as thousand offered writes/s and the sync p99 in ms; C marks a confirmation.

## After the bug fixes, at 42689573

These alternated with 0.4.0 (d11f8d10), which ran first, both with `--unit-engine ring`. The manual has the disk's results. Its searches were:

| Build | Steps | CPU |
|---|---|---|
| 0.4.0 | 100:43.5 50:8.52 70.7:26.2 70.7:357 59.5:15.2 59.5:11.7 54.5:8.06 56.9:33.0 56.9:10.6 C54.5:5.05 | 35 + 39 + 54 + 5.3 |
| | 100:10.8 100:6.95 200:1946 141:516 119:2953 109:8.78 114:8.52 C114:9.70 | 25 + 27 + 33 + 2.5 |
| | 100:15.2 100:474 50:4.00 70.7:7.93 84.1:8.13 91.7:9.18 95.8:58.2 95.8:11.8 C91.7:8.65 | 29 + 31 + 37 + 3.2 |
| 0.5.0 | 100:78.6 50:4.39 70.7:7.41 84.1:41.4 84.1:8.78 91.7:6.88 95.8:6.68 C95.8:7.73 | 30 + 29 + 38 + 3.6 |
| | 100:14.3 100:7.27 200:1460 141:621 119:1544 119:9.04 130:9.44 135:11.3 135:10.8 C130:9.96 | 27 + 26 + 30 + 2.6 |
| | 100:17.8 100:7.80 200:1644 141:26.7 141:15.9 119:13.5 119:193 109:1812 104:9.31 C104:8.32 | 32 + 30 + 36 + 3.4 |

The cases on tmpfs ran on a VM whose hypervisor took 7.6; 3.0; 3.8 cores from the rounds of 0.4.0, and 5.2; 3.4; 1.8 from those of 0.5.0, unevenly within each round.
They show no violation, but cannot replace the manual's figures. The search began at 240,000.

| Case | 0.4.0 | 0.5.0 |
|---|---|---|
| All of Curlew, thousand saved writes/s within 10 ms | None; 49; 57 | 30; 271; 142 |
| One image, 4 KiB writes, thousand/s | 129; 150; 156 | 181; 244; 186 |
| 4 KiB reads, thousand/s | 80; 85; 92 | 71; 107; 75 |
| 1 MiB writes, MiB/s | 797; 808; 864 | 1,038; 1,415; 1,080 |
| 1 MiB reads, MiB/s | 825; 787; 801 | 905; 1,477; 952 |
| Saved writes/s at depth 1 | 1,715; 1,659; 1,671 | 2,429; 4,055; 2,493 |
| A saturated pair, thousand saved writes/s | 195; 217; 216 | 208; 282; 217 |
| Failover at 200,000/s: longest sync, ms | 6,170; 651; 3,106 | 1,072; 12,993; 687 |
| Storm at 200,000/s: handoff p99, ms | 2,718; 654; 1,695 | 1,929; 1,812; 789 |
| Storm: takeover p99, s | 3.7; 2.3; 3.3 | 3.7; 4.6; 2.6 |

## One pair on a disk before the bug fixes

```sh
fencefs bench --workload curlew-unit --interface vhost-user --unit-replicas 2 --dir DIRECTORY \
    --find-rate --first-rate 120000 --step-duration 2s --set warmup_s=4 --set duration_s=10
fio --name=b --directory=DIRECTORY --numjobs=2 --direct=1 --size=1g --runtime=2 --time_based --rw=write --bs=1m --sync=dsync
```

fio wrote 1.1-2.6 GB/s, and 114,000-127,000 random blocks a second with `--rw=randwrite --bs=4k --ioengine=libaio --iodepth=64`. Steal was at most 0.1.

| Thousand saved writes/s within 10 ms | 0.3.0 | 0.5.0 | Target |
|---|---|---|---|
| `curlew-unit` (0.3.0: `--first-rate 40000`) | 24; 26; under 33 | **109; 110; 114** | 125: missed |
| `curlew-unit-full`, right after its import of 10 GB (`--first-rate 50000`) | Cannot simulate it | 31; 34; 34 | 94: missed |

The searches of 0.5.0 in the first row are from 41d20ad3, on another VM with a steal of up to 0.3 and without fio. They alternated with a build without the [partial sweep](decisions/ring-sweep.md#results), not with 0.3.0.
The third search of 0.3.0 reached our timeout before its data check. In `curlew-unit` the ring takes 4.1 times the data's space, and writes 1.24 bytes for each saved one.

These cases ran at their presets' fixed rates without `--find-rate`, on other VMs of that kind (fio: 1.6-2.0 GB/s). The old engine is `log`: in 0.3.0 for the wide case, and in this release for the full disk.

| Case | Engine | Thousand saved writes/s | Sync p99, ms | Space over data | Target |
|---|---|---|---|---|---|
| `curlew-unit-full`, 60 s after 30 s of warm-up; no steal | `log` | 94; 95; 97 | 78; 5,973; 13,556 | 1.29 | |
| | `ring` | 94; 94; 94 | **9.7; 11.3; 9.3** | 1.24 | 94 within 10 ms: met twice |
| The same, 12 s after 10 s; steal up to 2.9 | `log` | 105; 90; 106 | 17,717; 13,824; 15,704 | 1.29 | |
| | `ring` | 77; 94; 107 | 16,777; 18; 16,777 | 1.23 | |
| `curlew-unit-wide`, 12 s after 10 s; steal up to 2.9 | `log` | 7.9; 9.5; 15 | 24,696; 26,038; 22,817 | 9-11 | |
| The same, 25 s after 10 s, at bf258435; steal up to 0.4, and no fio | `ring` | 55; 55; 55 | **8.4**; 10,469; 5,436 | 12.3, in other runs | 55 within 10 ms, no sync over 100 ms: met once |

A rate above the offered one is a backlog of the warm-up. The disk is the bottleneck of these misses ([journal](decisions/ring-speed.md#the-targets-that-are-still-missed)):

- At 125,000/s the two logs and their destaging need 90% of its time.
- An import of 10 GB slows it to 400 MB/s for 10-20 s, with either engine. A search's first step falls into that time, and bounds all later steps. A bare sequential writer meets the same.

The longest syncs of the wide case were 4,268; 397; 64; 34 ms. Its table and directory take 11,000 of the disk's requests a second, and the cause of its two worse runs is not known ([journal](decisions/ring-sweep.md)).

## One pair on a disk, at 1de1b2d4

| Run | fio: GB/s; thousand random writes/s | Steal | Result | CPU | Steps |
|---|---|---|--:|---|---|
| `curlew-unit`, 0.3.0 | 2.62; 119 | 0 | 23.8 | 43 + 53 + 78 + 11 | 40:17.8 40:13.4 20:3.57 28.3:16.8 28.3:41.4 23.8:15.6 23.8:7.27 26:11.3 26:20.4 24.9:11.4 24.9:10.9 C23.8:7.47 |
| | 1.68; 119 | 0 | 26 | 42 + 50 + 73 + 9.9 | 40:14.3 40:13 20:3.47 28.3:12.2 28.3:14.7 23.8:14.2 23.8:9.96 26:13 26:9.31 27.1:14.4 27.1:12.8 C26:9.44 |
| | 1.08; 114 | 0 | Ended by our timeout of 115 s | | 40:19.7 40:4.78 80:41.4 80:46.7 56.6:23.3 56.6:11 47.6:7.67 51.9:23.6 51.9:28.6 49.7:26.2 49.7:23.1 C47.6:28.1 C45.2:23.3 C40.7:21 C32.6:17 |
| `curlew-unit` | 1.97; 121 | 0.1 | 120 | 29 + 29 + 32 + 2.8 | 120:101 120:9.57 240:2517 170:252 143:1309 131:1191 125:1762 C120:8.19 |
| | 1.58; 121 | 0.1 | 110 | 28 + 28 + 33 + 3.1 | 120:864 60:3.9 84.9:5.7 101:7.21 110:8.78 115:125 115:1393 C110:7.27 |
| | 1.54; 127 | 0 | 101 | 33 + 33 + 37 + 3.6 | 120:1342 60:26.2 60:4.19 84.9:6.36 101:6.68 110:12.1 110:17.3 105:298 C101:7.41 |
| `curlew-unit-full`, after each of those | | 0 | 31 | 44 + 47 + 77 + 10 | 50:2097 25:6.09 35.4:17.6 35.4:415 29.7:7.08 32.4:554 32.4:17.8 31:3.05 C31:3.21 |
| | | 0 | 33.9 | 45 + 48 + 75 + 9.9 | 50:2886 25:6.55 35.4:348 29.7:554 29.7:3.18 32.4:4.46 33.9:3.34 C33.9:3.64 |
| | | 0 | 33.9 | 46 + 50 + 76 + 10 | 50:3053 25:6.88 35.4:159 35.4:19.1 29.7:3.77 32.4:3.28 33.9:3.38 C33.9:3.57 |

The short warm-up was a wrong choice for the full disk. Its first steps met the [slow state](decisions/ring-speed.md#the-gate-again) that follows the prefill, and a search never returns above a failed step.
The confirmations, 30 s later, have a p99 of 3.2-3.6 ms. The runs at fixed rates are those of that journal entry's VMs 11 and 12.

## All of Curlew on tmpfs, at d72931db

| Run | Steal | Result | CPU | Steps |
|---|---|--:|---|---|
| 0.3.0, `in-place` | 1.3 | 211 | 27.9 + 34.8 + 30.3 + 5.1 | 440:470 440:22.5 220:10.1 220:12.2 110:3.96 156:5.24 185:6.68 202:4.46 211:4.72 C211:4.65 |
| | 0 | 400 | 19.5 + 26.0 + 24.0 + 2.3 | 440:10.7 440:11.3 220:3.21 311:4.98 370:6.55 403:7.54 421:11.3 421:9.18 C421:11.9 C400:9.96 |
| | 0 | 421 | 18.6 + 24.5 + 22.4 + 2.1 | 440:14.2 440:13.9 220:2.92 311:4.78 370:6.16 403:7.01 421:7.47 C421:8.78 |
| `in-place` | 1.2 | 302 | 24.2 + 29.9 + 26.9 + 4.3 | 440:1460 440:25.7 220:6.36 311:8.52 370:15.6 370:13.2 339:9.44 354:8.52 C354:12.3 C336:15.1 C302:9.83 |
| | 0 | 386 | 20.5 + 25.7 + 24.2 + 2.8 | 440:13.4 440:13.1 220:3.18 311:6.42 370:8.52 403:10.6 403:12.7 386:8.78 C386:9.18 |
| | 0 | 410 | 19.6 + 24.3 + 22.5 + 2.5 | 440:11 440:7.41 880:872 622:28.3 622:25.7 523:14.9 523:15.9 480:9.57 501:11.4 501:14.7 C480:12.5 C456:11.4 C410:7.93 |
| `ring` | 0.3 | 251 | 25.8 + 30.6 + 31.0 + 4.8 | 440:2097 440:36.7 220:9.31 311:15.5 311:15.6 262:12.6 262:10.2 240:8 251:11 251:8.52 C251:9.44 |
| | 0 | 251 | 25.5 + 30.0 + 30.2 + 4.7 | 440:29.4 440:26 220:6.82 311:14.3 311:14 262:10.2 262:11.1 240:8.78 251:8.13 C251:8.26 |
| | 0 | 271 | 23.9 + 28.2 + 29.2 + 4.7 | 440:18.1 440:23.1 220:6.09 311:12.2 311:12.2 262:9.44 285:9.96 298:10.6 298:10.5 C285:11.1 C271:8.52 |

The design's figures for 0.3.0 (143, 235 and 261) were of its `log` engine on another VM, which was not run here.

## One image, at 0b2d66d7

The manual's table has every rate. These are the ranges of CPU for the agent + both replicas.

| | 0.3.0 | `in-place` | `ring` |
|---|---|---|---|
| 4 KiB writes | 5.7-6.0 + 10.2-11.0 | 5.3-5.4 + 9.2 | 5.5-6.3 + 16.2-19.0 |
| 4 KiB reads | 5.5-6.2 + 10.6-12.0 | 5.7-6.2 + 8.5-8.8 | 5.7-6.8 + 8.7-10.4 |
| 1 MiB writes | 838-869 + 2,161-2,194 | 903-934 + 1,885-2,012 | 937-1,043 + 3,195-3,320 |
| 1 MiB reads | 647-713 + 1,507-1,588 | 574-621 + 840-883 | 576-654 + 811-902 |
| Depth 1 | 88-94 + 299-321 | 80-86 + 137-147 | 81-92 + 158-175 |
| A saturated pair | 7.0-7.7 + 12.6-13.5 | 7.3-7.7 + 16.5-17.3 | 7.6-7.7 + 17.7-18.2 |

The `in-place` pair costs as much as the ring when it is saturated, so the loss against 0.3.0 is not in the engine. The mirror's link is the suspect; it was not profiled.
The ring's third run of 4 KiB writes lost 0.8 cores.

Vitastor 3.2.3 (c606dfb3) was built from source with -O3, and ran after 0.3.0 in each round. It had four OSDs on files of 1 GiB on tmpfs, journals of 32 MiB, `pg_size` and `pg_minsize` 2, 32 PGs, `immediate_commit=all`,
`disable_data_fsync`, `proto_checksums=none`, and no zero-copy send or RDMA. A dependency of its monitor was not available, so an even PG table was written to etcd directly.
One fio job ran on 256 MiB for 3 s after 1 s, at the same depths. Writes had `verify=crc32c`, and a pass after the timed reads verified every block; that cannot detect a lost overwrite.
On a Xeon, Vitastor had earlier written 60,000-74,000 blocks a second to one image, and read 151,000-161,000 with two jobs, so one job's rate here is probably not its best.

The baseline 416ee02 ran last in those rounds, with `--workload curlew-peak --interface nbd --unit-replicas 2 --dir /dev/shm` and `working_set_mib=1 warmup_s=2 duration_s=5`. Every rate was held.

| Round | Thousand writes/s: sync p99 in ms (steal) |
|---|---|
| 1 | 100: 705 (2.5); 50: 29.1 (1.3); 35: 11.5 (3.5) |
| 2 | 100: 55.6 (1.0); 50: 9.7 (0.2); 71: 11.3 (0.6) |
| 3 | 100: 59.2 (0.7); 50: 12.3 (0.6); 35: 10.9 (1.5) |

## Failures

```sh
fencefs bench --workload WORKLOAD --interface vhost-user --unit-replicas 2 --unit-engine ring --dir /dev/shm --keep-logs \
    --set rate_ops_per_s=200000 --set working_set_mib=1 --set warmup_s=WARMUP --set duration_s=DURATION --set 'events=EVENTS'
```

Catch-ups are the units' log lines "mirror synchronized". The first three cases are of 78533d67, and the others of 79eb2451.

| Case | Workload; warm-up + duration | Events |
|---|---|---|
| Failover | `curlew-peak`; 8 + 25 | `[{"at_s":3,"action":"kill_unit","duration_s":5},{"at_s":17,"action":"kill_leader","duration_s":4}]` |
| Scrub | `curlew-peak`; 4 + 10 | None. The build's default `scrub_interval` was 1 s, and one replica's `scrubbed_bytes_total` grew by about 32 MB/s |
| Restarts | `curlew-peak`; 4 + 12 | `{"action":"stop_unit","count":16,"duration_s":0.1}` at 1 s and 7 s |
| Storm | `host-death-in-storm`; 3 + 11 | The preset's, at 4 s |
| Slow disk | `slow-disks`; 3 + 17 | `[{"at_s":1,"action":"slow_unit_disk","latency_ms":300,"duration_s":15}]` |
| Rebuild | `curlew-unit` on the disk, with its own working set and 88,000 writes/s; 3 + 8 | `[{"at_s":2,"action":"wipe_unit_replica","secondary":true,"duration_s":0.1}]` |

| Run | Steal | Sync p50/p99/max, ms | Also |
|---|---|---|---|
| Failover, 0.3.0 | 1.5; 0.3; 0.1 | 3.0/43/1,650; 2.1/59/1,631; 1.8/26/1,564 | Others' longest: 530; 521; 500. Copied 255; 255; 256 MB |
| Failover | 0.4; 0.1; 0 | 1.7/21/492; 1.6/21/453; 1.6/19/394 | Copied 96; 106; 106 MB |
| Scrub | 0.3; 0.1; 0 | 1.5/10.1/40; 1.4/9.7/43; 1.3/7.5/38 | The replicas take 48-49 µs for each write |
| Restarts | 0.2; 0.1; 0 | 1.7/136/466; 1.6/130/387; 1.5/172/457 | 32 catch-ups each, the longest in 0.50; 0.47; 0.56 s |
| Storm, 0.3.0 | 1.8; 0.8; 0.1 | 4.9/373/2,955; 2.5/47/756; 2.0/25/538 | Handoff p50: 696; 646; 428 |
| Storm | 1.0; 0.3; 0.1 | 2.3/168/915; 1.7/42/786; 1.6/28/641 | Handoff p50: 415; 373; 386 |
| Slow disk | 0.4 | 1.8/1,208/5,472 | Others: 1.8/15.5/211. The rate was back 7 s after the fault began |
| Rebuild | 0 | 5.3/1,426/1,634 | Thousand saved in each second: 88 87 53 77 119 93 96 88. 1,076 MB in 12 s. fio did not run on this VM |

In each failover of 0.5.0 the longest sync is one of the others', so it is not the killed primary's; it probably waits for an allocation during the election.
Runs with events cost more: 41 µs in the agents and 42 in the replicas for a failover, against about 31 each in a search at 251,000. So the others' p99 has no exact counterpart without a fault.
The "usual p99" of 6-7 ms is that of the ring's searches at 220,000 without steal.

## Ten times Curlew, at 79eb2451

One run at 50,000 writes/s exited with 0 after 195 s, with 20,906,960 sectors checked and all 400 takeovers confirmed by the units. It saved 51,634 writes/s and made 100,066 allocations a minute.
The fences took 94, 107, 162, 163, 170, 199 and 222 ms. Around the leader's kill, first writes took 22 ms at the median and 634 ms at p90. Takeovers had a p50 of 2.35 s, and the slowest of 34 handoffs took 3.2 s.
An earlier run at that rate, stopped before its check, had fences of 103-355 ms and first writes of up to 4.7 s.

## Not measured

- A search for `curlew-unit-wide`, and one for `curlew-unit-full` after a long warm-up.
- Any of the failures on disks, apart from one rebuild; an idle rebuild; a primary and the leader that are killed at the same instant.
- An image without snapshots against a build without layers. The one-image table compares it with 0.3.0, together with every other change.
- The searches precede the pacing of large transfers, the pacing of the leader's requests, and the shorter handoff.
