# The figures of releases 0.2.0 and 0.3.0

A write is *saved* once a sync that covers it has returned. Every `fencefs bench` run below checked its data, with fencing and
durability on, and had no violation. [benchmarking.md](../docs/benchmarking.md) defines the workloads and the measures.

The first section measures 0.3.0~pre1, and compares 0.3.0 with it. The others measure 0.2.0, at commit f781943 unless they say otherwise; on tmpfs they use the in-place
engine, which no disk can run. Unless stated, the machine is a 32-vCPU AMD EPYC VM with dedicated CPU weight and one virtio disk (ext4),
each host is a process, unit files are on tmpfs, and the servers' logs are on the disk. What the hypervisor does with a flush is unknown.
Contenders alternate. Semicolons separate runs, and every run is listed.

## The production configuration

The main figure is the highest open-loop rate with a sync p99 of at most 10 ms, through 220 agents to 16 mirrored units with the log engine.
All storage is on tmpfs, the servers' logs too. Each rate was held for 15 s, with a quarter of the preset's working set. The commit is ea0e6ce.

```sh
fencefs bench --workload curlew-peak --find-rate --interface vhost-user --unit-replicas 2 --unit-engine log --dir /dev/shm \
    --first-rate 380000 --step-duration 2s --set working_set_mib=1 --set duration_s=15 --set warmup_s=8
```

| Interface | Thousand saved writes/s | Target |
|---|---|---|
| vhost-user-blk | 216; 364; 393 | 600: missed |
| NBD (`--first-rate 290000`) | 276; 303; 330 | 300: met in two runs of three, and not tried for 60 s |

The first run of each lost the most CPU to the hypervisor. These ran alternately with it, at fixed rates:

| Sync p99, ms, at thousand writes/s | 100 | 200 | 300 | 600 | 800 |
|---|---|---|---|---|---|
| Release 0.2.0 through NBD, in-place engine, with its own benchmark | 8.1; 4.4; 5.0 | 12.7; 7.9; 7.7 | 18.6; 14.5; 16.0 | | |
| A bare probe of the same path, with no protocol or checker | | | | 7.4; 5.4; 4.9 | 17.4; 13.3; 11.8 |

Part of the gain over 0.2.0 belongs to the benchmark, whose generator is now cheaper and pinned. The limit is CPU: at 364,000 writes/s a write costs the
generator 20 µs, the agent 25, both replicas 28 and the servers 2, and 600,000 would allow 53 in all. The profiles are flat
([agent](decisions/event-loop.md), [units](decisions/unit-write-path.md)). The log engine is cheaper on tmpfs than on a disk, because it maps the log there.

With the servers' logs on the virtual disk, one search each on an earlier build gave 283,000 through vhost-user-blk and only 23,000 through NBD. The cause
of the latter is not established. There is no figure for units on disks, or for a peer with two copies.

At a fixed rate, release 0.3.0 and 0.3.0~pre1 (855ef70) ran alternately. The VM lost much CPU to its hypervisor, and the latency follows that loss, so these runs show no difference in it.
By the medians, the agents of 0.3.0 use 3% less CPU over NBD and 18% more over vhost-user-blk, where the ranges overlap. An [earlier comparison](decisions/cost-of-the-fixes.md) on a quieter VM gave 3% and 5% more.

```sh
fencefs bench --workload curlew-peak --interface nbd --unit-replicas 2 --dir /dev/shm \
    --set rate_ops_per_s=250000 --set working_set_mib=1 --set duration_s=15 --set warmup_s=8
```

| | 0.3.0~pre1 | 0.3.0 |
|---|---|---|
| Sync p99 over NBD, ms | 13,959; 29.1; 37.8 | 22.3; 10.6; 7,650 |
| Sync p99 over vhost-user-blk, ms | 7,919; 20.5; 34.6 | 30.2; 6.9; 61.9 |
| Agents' CPU per write over NBD, µs | 48.0; 40.0; 41.6 | 40.4; 39.0; 41.6 |
| Agents' CPU per write over vhost-user-blk, µs | 26.6; 29.3; 34.5 | 34.6; 32.1; 35.4 |
| CPU seconds lost to the hypervisor, in both runs | 1,827; 177; 262 | 347; 56; 482 |

## The Go client

```sh
fencefs bench --workload curlew-peak --unit-dir /dev/shm
fencefs bench --workload curlew-saturation --unit-dir /dev/shm --set duration_s=10 --set warmup_s=3
```

| | Baseline (416ee02) | 0.2.0 | Target |
|---|---|---|---|
| Peak, thousand saved writes/s | 1,444; 1,482; 1,471 | **1,500; 1,500; 1,500** | 1,500 |
| Peak, sync p99 | 20.7; 11.3; 16.1 s | **6.6; 5.3; 4.8 ms** | 10 ms |
| Saturation, thousand saved writes/s | 1,390; 1,941; 1,809 | **2,692; 2,740; 2,756** | 80% of the probe |
| Saturation, CPU per write, µs | 16.5; 14.7; 15.4 | 11.8; 11.6; 11.5 | |

At the peak the units counted 6.145 GB/s, and the servers carried one byte in 18 million and used 1.2 cores. Part of the gain over the baseline
is the benchmark's own pinning of its 239 processes ([journal](decisions/one-machine-scheduling.md)). They keep the machine about 90% busy, so the tail
follows its steal time: an earlier commit gave a p99 of 17 ms on a VM with ordinary CPU weight.

### Roofline

![The probe by batch size, with fencefs and its peers](figures/roofline.svg)

The probe sends batches of eight 4 KiB writes over 3,520 loopback connections and stores each with `pwrite`. It has no protocol,
checksum, payload generation or server. Right after the runs above it gave 2,423, 2,537 and 2,628 thousand writes/s, so saturation is at
105-111% of it. fencefs can exceed it because it overwrites tmpfs through a mapping, and coalesces the batches of a backlog. Against a probe
that also uses a mapping, it is at 95-105%.

The profile at saturation is flat: kernel TCP and wake-ups take nearly half, and copies and TLB misses much of the rest
([journal](decisions/cache-misses.md)).

### Latency against load

![Sync latency against load](figures/latency-load.svg)

`curlew-peak` with `rate_ops_per_s` varied and `working_set_mib=1 duration_s=5 warmup_s=2`, three runs a point. Every rate was held.
At 1.75 M writes/s the sync p99 was 5.2, 13.0 and 8.1 ms, and at 2.0 M it was 17, 45 and 16 ms.

## Peers

```sh
go build -o bin/fencefs ./cmd/fencefs && go run ./tools/compare -duration 4 -warmup 2
```

The contenders share the same cores, the same generator and a sync per 8 writes. CPU time covers client and server. The peers come from Debian 12,
and none of them fences. Rows that name a commit are from another VM.
`-suites highest-rate` runs [the search](../docs/benchmarking.md#finding-the-highest-rate) for each contender.

| Suite | Contender | Thousand saved writes/s | CPU per write, µs |
|---|---|---|--:|
| `curlew`: the full shape without migrations | **fencefs** | 2,759; 2,826; 2,810 | 11.3 |
| | nbdkit | 712; 787; 749 | 42.5 |
| | tgt (153acf9) | 384; 388; 392 | 64 |
| `deep-queue`: 32 images at depth 64 | **fencefs** | 3,334; 3,494; 3,538 | 8.2 |
| | nbdkit | 2,261; 2,369; 2,288 | 14.0 |
| | qemu-nbd (153acf9) | 562; 561; 561 | 41 |
| | tgt (153acf9) | 544; 555; 524 | 49 |
| `guest`: NBD, 16 images at depth 16, waiting for each sync | **fencefs agent** | 326; 342; 337 | 46.1 |
| | nbdkit | 357; 361; 359 | 48.2 |
| `fio`: NBD, 16 in flight | **fencefs agent** | 469; 487; 487 | 41.4 |
| | nbdkit | 506; 559; 546 | 48.8 |
| | qemu-nbd over TCP | 401; 416; 392 | 59.1 |
| `fio` for 8 s (80c3783) | **fencefs agent** | 458; 453; 292 | 44.1 |
| | qemu-nbd over TCP | 362; 310; 316 | 65.5 |
| | Ceph RBD | 61; 53; 58 | 387 |

At Curlew's shape fencefs is 3.6-3.9 times as fast as the best peer, but only 1.5 times with few deep queues. The agent, whose data crosses
two sockets, is 5-13% behind a local nbdkit. qemu-nbd stalls in the `guest` suite ([journal](decisions/batched-sockets.md)).
Through 220 agents, `curlew-saturation --interface nbd` saved 871; 879; 882 thousand writes/s in 5 s runs, so one machine does not carry the peak that way.

## On a disk

Curlew's shape in steady state, with real flushes. In each run fencefs wrote 2.6-4.4 times the size of its log. The peers overwrite in
place, and ran for 6-10 s after a short warm-up. The [journal](decisions/peer-comparison.md) has their CPU time and latency.

```sh
go run ./tools/compare -dir DIRECTORY -suites curlew -warmup 140 -duration 30
go run ./tools/compare -dir DIRECTORY -suites curlew -warmup 85 -duration 30 -set working_set_mib=2 -cgroup CGROUP
```

| Thousand saved writes/s | 16.8 GB of data (1a3e73c) | 8.4 GB of data in 3 GiB of memory (64270aa, another VM) |
|---|---|---|
| **fencefs** | **210; 125; 175** | **169; 223; 154** |
| tgt with O_DIRECT | 58; 46; 50 | 66; 78; 58 |
| tgt | 44; 44; 35 | |
| qemu-storage-daemon | 34; 49; 36 | |
| nbdkit | 31; 31; 25 | |
| Ratio to the best peer (target: 3) | 3.6; 2.5; 3.5 | 2.5; 2.9; 2.6: missed |
| fio, sequential, in 4 KiB blocks | 264; 241; 290 | |

The goal of 250 thousand is missed, because the disk is the limit: fencefs saves 52-80% of what fio writes sequentially, and also writes record headers
and the cleaner's copies. Sync p99 at that saturation is 0.4-0.9 s. With 70% reads under the memory limit, the lead shrinks to 1.1-1.5 times.

| Cost of the log ([journal](decisions/unit-store.md)) | |
|---|---|
| Space | 3.2-3.3 times the live data, in steady state |
| Memory | 130-145 MiB per unit at saturation, plus index pages that the kernel may evict |
| Restart | 1.65 s per TiB, plus at most 0.55 s of replay |
| Cold 1 MiB reads of randomly written data | 190-370 MB/s, about a tenth of the rate of data stored in place |
| Checksum | 0.21 µs per 4 KiB |

## Mirrored units

`curlew-saturation` with `working_set_mib=1 duration_s=4 warmup_s=2`:

| `--unit-replicas` | Thousand saved writes/s | Unit CPU per write, µs | Sync p99, ms |
|--:|---|---|---|
| 1 | 3,115; 2,629; 3,216 | 3.7; 4.3; 3.6 | 57; 62; 51 |
| 2 | 1,555; 1,426; 1,692 (50-54%) | 13.0; 14.2; 11.8 | 83; 88; 65 |

The goals of 55% and of the peak on 16 pairs are missed on one machine. These runs used TLS records, which took about 4 µs of a write's cost in the units
([journal](decisions/mirroring.md)). Today's [stream](../docs/mirroring.md#encryption) saves about 3 µs of that ([journal](decisions/unit-write-path.md)).

## Migrations and failures

The unchanged presets, with `--unit-dir /dev/shm`. All run at 1.5 M writes/s, except `crash-before-commit` at 0.5 M requests/s.

| Workload | Measure | p99 | Target |
|---|---|---|---|
| `curlew-handoffs` | Handoff (500; p50 5.4-6.4 ms) | 15.7; 17.6; 18.4 ms | 20 ms |
| `host-death-in-storm` | Handoff in the storm (404; p50 67-89 ms) | 107; 131; 130 ms | 100 ms: missed |
| | Takeover (400) | 1.97; 1.95; 1.86 s | 3 s |
| | Uninvolved sync | 5.9; 5.4; 5.2 ms | 10 ms |
| `host-pause-with-queued-writes` | Takeover on units that answer (about 300) | 2.00; 2.10; 1.84 s | 3 s |
| | Every takeover (400), with four units stalled for 8 s | 7.3; 7.6; 7.4 s | |
| | Uninvolved sync | 18; 17; 629 ms | 10 ms: missed |
| `crash-before-commit` | Takeover (73-83; the longest) | 1.99; 1.95; 1.94 s | 3 s |
| | Uninvolved sync | 9.2; 7.9; 6.4 ms | 10 ms |

One run of each on release 0.3.0 gave takeovers of 1.9, 2.3 and 2.1 s, and handoffs in the storm of 243 ms. Its uninvolved syncs took 22, 17 and 13 ms, which misses their target.

*Uninvolved* omits the images of a stalled or restarted unit. With them, the sync p99 of the last two workloads was 6.8-6.9 s and 0.02-1.2 s.
The checker probes a storm's old attachments only after the storm ([journal](decisions/load-generator.md#who-is-uninvolved)).

A storm is bound by the leader's CPU, which it shares with the hosts here; its profile is flat ([journal](decisions/handoff.md)). On separate machines
one run gave a p99 of 92 ms in the storm, but 60 ms for lone handoffs, at a round trip of 2.4 ms.

A stalled unit does not delay the others: a shortened pause workload that ends inside the stall has an uninvolved sync p99 of 5.8; 5.6; 5.4 ms. The miss
comes afterwards, when a backlog of 3 M writes saturates the machine. A hot image delays its neighbour a little. On the same agent and unit, a quiet image's sync p99
rose from 0.3-0.6 ms to 1.5-1.8 ms ([journal](decisions/one-machine-scheduling.md#neighbours) has both methods).

![Saved writes while a host dies](figures/failure-timeline.svg)

| Fault (earlier commits) | Longest pause |
|---|---|
| The leader is killed, paused or partitioned (`smoke`, six runs) | 1.03 s |
| One replica of a pair fails (48 runs on 8-core VMs) | 2.07 s |

## Other requests

Commit bd222cc on 16 cores, while the other 16 were busy. Each cell is the range of three 2 s runs with 8 hosts, 4 units and 24 images, in thousand
requests a second. The [journal](decisions/request-shapes.md#method) has each row's command and every run.

| Requests | Go client | Agent | nbdkit |
|---|--:|--:|--:|
| 4 KiB writes | 998-1,418 | 302-435 | 336-412 |
| 4 KiB reads | 534-650 | 288-301 | 422-450 |
| 512-byte writes | 2,212-2,420 | 567-576 | 432-456 |
| 64 KiB writes | 167-173 | 93-98 | 175-185 |
| 4 MiB writes | 2.4-2.8 | 1.4-1.5 | 2.3-2.8 |
| 4 MiB reads | 2.7-3.1 | 1.7-2.0 | 2.3-2.7 |
| 70% reads | 671-870 | 342-358 | 424-457 |
| Misaligned, of mixed sizes | 531-675 | 252-273 | 323-331 |
| A sync after every write, at depth 1 | 60-67 | 25-35 | 35-38 |
| The same, one image | 13.0-14.4 | 4.5-5.1 | 5.7-7.0 |
| Random writes into empty images | 492-1,491 | 256-487 | 283-383 |
| The same, each into a new extent | 16.9-18.6 | 14.4-16.3 | |
| Writes with 1 MiB discards | 546-578 | 313-341 | 364-392 |
| One hot image | 290-317 | 187-212 | 29-34 |
| On disk: 70% reads that fit in memory | 359-420 | 152-179 | 82-106 |
| On disk: misaligned | 61-64 | 46-55 | 40-49 |
| On disk: a sync after every write, at depth 1 | 8.3-9.7 | 6.6-8.1 | 11.2-13.2 |
| Through the server: 4 KiB writes from 16 hosts | 312-325 | | |
| Through the server: 4 KiB reads | 50-57 | | |

Through the agent, data crosses two sockets, so reads and large writes reach 50-80% of nbdkit. Through the server, each read is its own RPC.
`curlew-saturation --mediated` with `working_set_mib=1 duration_s=4 warmup_s=2` saved 218; 231; 253 thousand writes/s on 32 cores of ordinary weight,
and 114-118 on 16. On tmpfs, `image import` and `image export` take 0.08 and 0.06 s for 10 MB, and 1.9 and 1.3 s for 1.5 GB.

## Scale

![Scaling on separate machines](figures/scaling.svg)

`curlew-saturation`, scaled to the number of units, for 30 s. The [journal](decisions/separate-machines.md) has the commands, commits and machines.

| Units, one 4-core VM with a disk each | Thousand saved writes/s | Share of the measured link limit (target: 85%) | Cores of all servers |
|--:|---|--:|--:|
| 4 | 267; 298; 307 | 80-92% | 0.3-0.4 |
| 16 | 1,010; 1,016; 991 | 75-77%: missed | 0.9 |
| 64 | 4,606; 4,784; 4,475 | 71-76%: missed | 1.7-1.9 |

A host's queue slots collect at its slowest unit, and these VMs lose up to 61% of their CPU time to the hypervisor. A probe that shares its slots
in the same way, and stores nothing, is no faster than fencefs at 16 and 64 units. `curlew-peak` on the 64 units saved 1,497 thousand writes/s with a median
sync of 3.7 ms, but a few hot images fell behind, and the p99 was 2.4 s.

| 64 units, 20,000 images and 50.5 M extents (`go test ./test/scale -bench Scale`; 46b35ea, 16 cores, on disk) | |
|---|---|
| Server memory | 6.3-6.4 GiB |
| Snapshot, in the background ([measured apart](decisions/metadata-state.md)) | 3.7-5.9 s, 18 bytes per extent |
| Server restart; an empty server catches up | 14-17 s; 20 s |
| Failover from a paused leader | 1.04; 0.98; 1.33 s |
| 400 handoffs of an aged 2 TiB image, p50 and p99 | 4.4 and 16 ms |
| Its takeover from a silent host | 2.05; 2.05; 2.02 s |
| `image list`; `check` | 0.36 s; 13 s |

One machine of ordinary weight carried 1,100 hosts, 64 units, 20,000 images and 100,000 allocations a minute (`curlew-peak --hosts-per-process 10` with
`working_set_mib=1 duration_s=15`, one run each). Sync p99 was 159 ms at 0.5 M writes/s, and 4.7 s at 1.0 M.

`go run ./tools/plot journal/figures/*.csv` draws the charts.
