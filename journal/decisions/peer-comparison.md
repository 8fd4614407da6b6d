# Comparing with peers

Every run is on a fresh 32-vCPU AMD EPYC VM with dedicated CPU weight and one virtio disk (ext4). What the hypervisor does with a flush is
unknown. The contenders alternate, every run verifies its data, and all runs are listed. Rates are thousand saved writes a second.

## On the disk, in steady state

The target is three times the fastest peer, which the first survey put at about 250. Earlier runs of 8 s gave ratios from 1.5 to 9: they
ended before the cleaner started, and inside one of the disk's fast or slow periods. A pilot at 80c3783 (`curlew-saturation`,
`warmup_s=120 duration_s=60`) gave 171.5, against 44.4 for tgt, 41.4 for tgt with O_DIRECT and 17.0 for nbdkit. It had a sync p50 of
166 ms and a p99 of 407 ms; used 18.8, 28.3 and 3.4 µs of CPU in hosts, units and servers; wrote 110 GB in the warm-up, and then 771 MB/s
beside 92 MB/s of reads; and occupied 53.8 GB. fio gave 104 thousand random writes a second there, and 2.1 GB/s sequentially for 10 s.

Commit 1a3e73c, `tools/compare -dir DIRECTORY -suites curlew -warmup 140 -duration 30`, with 16.8 GB of live data. fencefs wrote 164,
138 and 143 GB in all into 53.8 GB of log. The peers overwrite in place, and ran with `-warmup 5 -duration 10`.

| | Rate | CPU per write, µs | Sync p99, ms |
|---|---|---|---|
| **fencefs** | **210; 125; 175** | 49; 59; 49 | 399; 881; 482 |
| tgt, O_DIRECT | 58; 46; 50 | 209; 213; 246 | 331; 243; 306 |
| tgt | 44; 44; 35 | 164; 164; 171 | 151; 145; 199 |
| qemu-storage-daemon | 34; 49; 36 | 226; 193; 235 | 2,986; 170; 3,523 |
| nbdkit | 31; 31; 25 | 420; 432; 442 | 1,376; 487; 612 |
| Ratio to the round's best peer | 3.6; 2.5; 3.5 | | |
| fio, random 4 KiB, no flush, 10 s | 68; 86; 60 | | |
| fio, sequential 1 MiB, 41 s, in 4 KiB blocks | 264; 241; 290 | | |

fio ran 16 jobs on files of 1 GiB with `--direct=1 --ioengine=libaio --time_based`: `--rw=write --bs=1M --iodepth=4 --fdatasync=16`, and
`--rw=randwrite --bs=4k --iodepth=32`.

The ratio is met in two rounds of three, and 250 in none. The disk is the limit: about every 40 s it has one period at 1.0-1.6 GB/s, and
otherwise takes 440-700 MB/s. A window of 30 s is shorter than that cycle, which explains much of the spread. fencefs saves 52-80% of what fio
writes sequentially, while it also writes record headers and the cleaner's copies, and reads a byte for every eight that it writes.
A ten-second fio run, from which we had taken "2 GB/s", overstates this disk by a factor of two.

The same VM shows what a short run claims: `-suites deep-queue -set working_set_mib=32 -warmup 5 -duration 4` gave 549, 443 and 428, and 543,
432 and 417 with release 0.1.0.

## With a working set larger than memory

`-cgroup` put the 16 units, or the 16 processes of a peer, into one memory cgroup of 3 GiB, page cache included. `-set working_set_mib=2`
is 8.4 GB of live data. The two commits ran on different VMs.

| Writes only; `-warmup 85 -duration 30` (75 before the fix), peers `-warmup 3 -duration 6` | fencefs | tgt, O_DIRECT | tgt |
|---|---|---|---|
| 4b5dd0d | failed three times: out of memory | 49; 42; 45 | 38; 41; 41 |
| 64270aa, with [the fix](unit-store.md#the-cleaners-memory) | **169; 223; 154** | 66; 78; 58 | |

That is 2.5, 2.9 and 2.6 times the peer, so the target is missed here, after 97-124 GB were written into 28 GB of log. The cap is not the
cause: the cgroup never reached it, and the rate is that of the runs without one. tgt was faster on this VM, and its short run may fit into a fast period.

| 70% reads of 4 KiB; `-warmup 10 -duration 10`, peers 4 and 6 s | Rate of the writes, which are 30% of the requests | CPU per request, µs |
|---|---|---|
| **fencefs** 4b5dd0d | **15.9; 23.3; 22.9** | 290; 226; 220 |
| fencefs 0.1.0 | 11.6; 18.7; 17.9 | 362; 266; 254 |
| tgt | 14.4; 15.6; 16.4 | 228; 213; 211 |
| tgt, O_DIRECT | 12.4; 14.2; 14.5 | 299; 255; 262 |
| qemu-storage-daemon | 14.8; 12.1; 11.8 | 237; 238; 230 |

Reads that miss the cache cost a disk request in any design, so the lead shrinks to 1.1-1.5 times. These runs ended before cleaning
began, and that VM's CPUs waited for the hypervisor for up to a third of the time.

## On tmpfs

Commit f781943, `tools/compare -duration 4 -warmup 2`. `-skip` left out the peers that had been slowest.

| Suite | Contender | Rate | CPU per write, µs |
|---|---|---|---|
| `curlew` | **fencefs** | 2,759; 2,826; 2,810 | 11.5; 11.2; 11.3 |
| | nbdkit | 712; 787; 749 | 44.5; 40.4; 42.5 |
| `deep-queue` | **fencefs** | 3,334; 3,494; 3,538 | 8.7; 8.2; 8.2 |
| | fencefs 0.1.0 | 3,286; 3,310; 3,157 | 8.7; 8.6; 9.1 |
| | nbdkit | 2,261; 2,369; 2,288 | 14.1; 13.5; 14.0 |
| `guest` | **fencefs agent** | 326; 342; 337 | 47.4; 45.6; 46.1 |
| | nbdkit | 357; 361; 359 | 48.4; 48.1; 48.2 |
| `fio` | **fencefs agent** | 469; 487; 487 | 42.7; 41.4; 41.4 |
| | qemu-nbd over TCP | 401; 416; 392 | 59.1; 56.0; 60.3 |
| | nbdkit | 506; 559; 546 | 52.7; 48.4; 48.8 |

`curlew-saturation --interface nbd` with `duration_s=5` and `warmup_s=2` gave 871, 879 and 882 through 220 agents.

With Ceph, on another VM: commit 80c3783, `tools/compare -suites fio -duration 8`.

| | Rate | CPU per write, µs |
|---|---|---|
| **fencefs agent** | 458; 453; 292 | 44.1; 43.5; 51.7 |
| qemu-nbd over TCP | 362; 310; 316 | 65.5; 70.0; 64.4 |
| nbdkit | 482; 476; 442 | 56.4; 55.6; 58.3 |
| Ceph RBD | 61.1; 53.4; 58.2 | 389; 383; 387 |
