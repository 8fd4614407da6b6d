# Requests other than 4 KiB overwrites

## Problem

The data path was built for batches of eight 4 KiB overwrites. A survey of other requests found four that missed the batching or waited for
something slow: small reads, partial writes on a disk, discards that are rewritten, and [mediated writes](mediated-io.md).

## Method

16 cores of a 32-vCPU AMD EPYC VM whose other cores ran test suites, so runs of one build often differ by 40%, and once by a factor of three. Units are on tmpfs unless a
row says *disk* (one virtio disk, ext4); the servers' logs are on that disk. The builds alternated, every run is listed, and each checked its data.
Rates are thousand requests/s without syncs. Each run is this command plus the overrides of its shape:

```sh
fencefs bench --workload curlew-saturation --unit-dir /dev/shm --set duration_s=2 --set warmup_s=0.5 --set seed=41 \
  --set hosts=8 --set units=4 --set images=24 --set working_set_mib=20 --set working_set_regions=2 \
  --set max_image_ops_per_s=0 --set allocations_per_minute=0 --set migrations_per_hour=0
```

`operations` is written as op/size_bytes/weight.

| Shape | Overrides |
|---|---|
| A read or write of one size | `operations` op/size/1. With 512 bytes, `alignment_bytes=512`. From 1 MiB on, `queue_depth_per_host=4` |
| Mixed | `operations` read/4096/7, write/4096/3 |
| Misaligned | `alignment_bytes=512`, `operations` read/3584/3, write/1536/3, write/9728/3, read/70144/1 |
| Sync per write | `sync_every_writes=1` |
| Depth 1 | `sync_every_writes=1 wait_for_sync=true queue_depth_per_host=1`. *One image* adds `hosts=1 images=1` |
| Guest | `hosts=16 images=16 image_zipf=0 wait_for_sync=true` |
| First writes | `prefill_fraction=0 warmup_s=0 images=8 working_set_mib=700` |
| Sequential fill | As first writes, with `working_set_mib=1000 working_set_regions=1 sequential_fraction=1`, `operations` write/262144/1 |
| New extents | `prefill_fraction=0 warmup_s=0 image_zipf=0 image_size_mib=1000000 working_set_mib=32 working_set_regions=8192`. *One image* adds `hosts=1 images=1 queue_depth_per_host=64 working_set_mib=128 working_set_regions=32768` |
| Large; small discards | `operations` write/4096/20, discard/1048576/1; write/4096/4, discard/65536/1 |
| Hot image | `hosts=1 images=1 working_set_mib=256 working_set_regions=64 queue_depth_per_host=128` |
| Ganesha's shape | `--mediated`, `hosts=16 images=16 image_zipf=0 queue_depth_per_host=32 working_set_mib=4` |
| Curlew's shape | Only `--mediated`, `duration_s=3 warmup_s=1 working_set_mib=1`, without the other overrides of the command. *Half* adds `hosts=110 units=8 images=2000 allocations_per_minute=5000` |

## What each change gains by itself

| Change | Shape | Parent | Commit |
|---|---|---|---|
| 6880aae: small batches share socket writes | 4 KiB reads | 567; 481; 464 | 499; 556; 687 |
| | Sync per write | 485; 477; 455 | 785; 587; 768 |
| 0756a69: reads through the mapping on tmpfs | 4 KiB reads | 499; 556; 687 | 640; 626; 687 |
| | The same, unit CPU in µs | 14.0; 13.3; 11.1 | 9.6; 9.7; 8.9 |
| 0756a69: read-back and parallel partial writes on a disk | Mixed, disk | 221; 186; 242 | 366; 406; 384 |
| | Misaligned, disk | 25; 36; 33 | 53; 55; 58 |
| 178f013: keep the extents of rewritten discards | Large discards | 53; 56; 52 | 475; 638; 471 |
| 572f5ad: hold mediated overwrites | Ganesha's shape | 262; 280; 275 | 362; 253; 358 |
| | Curlew's shape, on cores that test suites also used | 37; 33; 29 | 69; 96; 68 |
| 57596dc: hold them five times as long | Half of Curlew's shape | 124; 135; 146 | 143; 166; 148 |
| d385cb4: one socket write for an RPC's TLS records | Mediated 1 MiB reads | 2.2; 2.2; 2.2 | 2.4; 2.3; 2.3 |
| | Mediated 1 MiB writes | 2.3; 2.1; 2.4 | 2.4; 2.4; 2.6 |
| | Ganesha's shape | 310; 342; 316 | 322; 315; 309 |
| | Half of Curlew's shape | 124; 135; 146 | 131; 140; 139 |
| bd222cc: poll the zeroed reserve every 10 ms after a batch | New extents, one image | 8.3; 8.1; 7.8 | 9.6; 10.1; 10.2 |

The last three commits were each compared with 2d039ac. 57596dc and bd222cc were in one build, but neither shape depends on the other's change.
b43b6a6 adds only the fault workload that checks 178f013.

- The disk rows have 480 MiB of data, which the page cache holds. Read-back cannot help a working set that exceeds it, and that was not measured.
- The price of 178f013 is up to 256 MiB per image that returns to the pool 10 s later.
- Wrong guess: d385cb4 was meant for Curlew's shape, where a call of 32 KiB took three socket writes. It gains only on large requests.
- Wrong guess: first writes were thought to be bound by Raft alone. One image stayed at 7.3 thousand with the servers' logs on tmpfs, against 7.0
  on the disk, with a sync p99 of 47 ms: it was also waiting for its unit's zeroed reserve, which was checked every 200 ms.

## What was removed

| Experiment | Shape | Parent | Experiment |
|---|---|---|---|
| 7959033: a Unix socket does not wake its sender when the peer reads | Guest, NBD | 426; 375; 399 | 373; 353; 376 |
| | Depth 1, one image, NBD | 4.5; 4.4; 4.6 | 3.6; 4.9; 4.6 |
| Only its 1 MiB send buffer, in the agent | 4 MiB reads, NBD | 2.0; 2.1; 1.9 | 2.0; 1.9; 1.9 |
| | The same, one image | 0.5; 0.6; 0.5 | 0.6; 0.5; 0.6 |
| | 64 KiB reads, NBD | 91; 91; 91 | 87; 89; 88 |
| f69b438: poll a connection during a rapid exchange | Depth 1, one image | 12.7; 9.3; 8.2 | 42.0; 30.6; 34.7 |
| | The same, NBD | 4.5; 4.4; 4.6 | 7.9; 14.2; 12.4 |
| | Depth 1, one image, `GOMAXPROCS=4` | 11.8; 8.2; 8.1 | 5.3; 5.7; 5.5 |
| | The same, NBD | 4.4; 3.5; 3.6 | 3.2; 2.8; 2.7 |
| eaa53c5: yield before flushing a busy RPC connection | Ganesha's shape with 4 KiB reads | 44; 51; 51 | 51; 53; 58 |
| | Ganesha's shape | 364; 377; 408 | 366; 407; 417 |
| | New extents | 17; 19; 19 | 18; 20; 19 |

afec4dd, 2ec5592 and 46c5cff remove them. The yield would put every RPC's tail at risk for a gain within the spread.
Polling shows that waking idle cores is two thirds of a lone request's latency. But it gains only when the
client has one processor, as the benchmark's hosts do and real programs do not. With four it is slower, at two to four times the CPU.

## All shapes at bd222cc

The contenders of a row alternated, except that the Go client's disk runs were four minutes earlier. nbdkit serves files with its `file` plugin over loopback TCP.

| Shape | Go client | Agent (`--interface nbd`) | nbdkit (`--peer-url`) |
|---|---|---|---|
| 4 KiB writes | 1,091; 998; 1,418 | 302; 383; 435 | 336; 412; 400 |
| 4 KiB reads | 534; 650; 630 | 295; 301; 288 | 422; 436; 450 |
| 512-byte writes | 2,325; 2,212; 2,420 | 567; 576; 573 | 451; 456; 432 |
| 512-byte reads | 731; 780; 802 | 376; 369; 400 | 472; 486; 529 |
| 64 KiB writes | 169; 167; 173 | 96; 93; 98 | 175; 177; 185 |
| 64 KiB reads | 188; 178; 185 | 90; 99; 94 | 148; 145; 150 |
| 4 MiB writes | 2.4; 2.8; 2.6 | 1.4; 1.5; 1.5 | 2.8; 2.3; 2.7 |
| 4 MiB reads | 2.7; 3.1; 3.0 | 2.0; 1.8; 1.7 | 2.7; 2.4; 2.3 |
| Mixed | 870; 831; 671 | 342; 358; 352 | 424; 457; 431 |
| Misaligned | 531; 642; 675 | 273; 252; 264 | 323; 331; 328 |
| Depth 1 | 67; 60; 62 | 27; 25; 35 | 37; 35; 38 |
| Depth 1, one image | 14.2; 14.4; 13.0 | 4.6; 5.1; 4.5 | 7.0; 6.2; 5.7 |
| First writes | 1,491; 492; 1,275 | 256; 365; 487 | 283; 341; 383 |
| Sequential fill | 24; 26; 21 | 16.9; 18.4; 16.1 | 33; 32; 34 |
| New extents | 17.3; 16.9; 18.6 | 14.4; 15.7; 16.3 |  |
| Large discards | 546; 578; 550 | 341; 313; 331 | 364; 389; 392 |
| Small discards | 528; 482; 484 | 322; 343; 356 | 394; 396; 426 |
| Hot image | 290; 314; 317 | 212; 198; 187 | 29; 34; 34 |
| Disk: 4 KiB reads | 447; 443; 380 |  |  |
| Disk: mixed | 380; 359; 420 | 176; 179; 152 | 106; 97; 82 |
| Disk: misaligned | 64; 61; 61 | 46; 51; 55 | 45; 40; 49 |
| Disk: depth 1 | 9.7; 8.3; 8.7 | 6.8; 6.6; 8.1 | 11.7; 13.2; 11.2 |
| Disk: first writes | 333; 338; 375 |  |  |

- nbdkit failed the check in the misaligned runs on tmpfs, with 2 to 6 corrupt sectors each. The likely cause is a read that overlaps a write in flight.
- Two minutes earlier, on a build without bd222cc, 4 KiB writes gave 1,685-1,808, 471-509 and 435-462, and reads 716-750, 303-313 and 422-470.
- *First writes* and *sequential fill* exhaust their empty blocks at these rates, so both include overwrites.

| Through the server (`--mediated`) | Rate |
|---|---|
| Ganesha's shape | 312; 318; 325 |
| The same with `--hold-timeout=-1s`, so that each write waits for its NFS WRITE | 342; 346; 326 |
| The same with 4 KiB reads, one NFS READ each | 50; 57; 50 |
| Curlew's shape | 114; 118; 116 |
| Half of Curlew's shape | 155; 144; 160 |
| 1 MiB writes | 2.6; 2.7; 2.5 |
| 1 MiB reads | 2.3; 2.5; 2.4 |

`fencefs image import` and `export`, in seconds, against `fencefs up --hosts 0`. The local files are on tmpfs, and each export was compared with its source.

| Input | Cluster directory | Import | Export | `cp --sparse=always` |
|---|---|---|---|---|
| 10 MB, random | tmpfs | 0.08; 0.08; 0.08 | 0.06; 0.07; 0.05 | 0.01; 0.01; 0.01 |
| | disk | 0.10; 0.09; 0.09 | 0.09; 0.07; 0.09 | |
| 1.5 GB, random | tmpfs | 1.76; 1.93; 1.81 | 1.18; 1.32; 1.18 | 1.24; 1.19; 0.91 |
| | disk | 1.25; 1.41; 1.21 | 1.51; 1.71; 1.27 | |
| 20 GiB ext4 image with 810 MiB of data | tmpfs | 1.07; 1.13; 0.95 | 0.83; 0.84; 0.73 | 0.68; 0.77; 0.80 |

## What remains slow

- **Curlew's shape through the server misses 158 thousand** on 16 cores, where the leader has 4 processors. Its profile is flat, and socket writes take 28%. 32 cores were not measured.
- A mediated 4 KiB read is one RPC and one SCSI command, and costs the servers 90 µs. Batching would need several READs in a compound, run together.
- A write into a new extent waits for a Raft commit, and its sync for another. At depth 96 instead of 16, one run before bd222cc gave 33 thousand instead of 16.
  Larger extents would hide that, but [multiply the reserved space](extent-placement.md).
- Through the agent, data crosses two sockets and a write is also copied into the retention log. Reads and large writes reach 50-80% of a local nbdkit.

## Traps

- `--profile` turns on fault injection, whose connection wrapper has no descriptor. Agents and servers then copy each batch once more, which is
  18% of an agent's profile with 4 MiB writes and is not there otherwise.
- A run reads its whole working set back, holes too. With 960 GB of them through NBD it failed its 90 s timeout, so *new extents* uses 4 KiB regions.
