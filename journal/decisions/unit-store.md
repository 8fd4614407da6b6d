# The unit store

Machines: *large* is a 32-core AMD EPYC VM that other work was loading, often heavily; *small* is an otherwise idle 8-core one.
Both have one virtio disk with ext4. What the hypervisor does with a flush is unknown. Store benchmarks are
`TMPDIR=... go test ./internal/unit/store -run - -bench NAME`, with the flags given.

## On a disk: a log

The disk takes 89,000 random 4 KiB writes a second, but about 2 GB/s sequentially in bursts, and 1.0-1.2 GB/s for longer. The target is 250,000 saved writes a second.

`-bench SteadyState -benchtime 1x -flush-depth 128`: 16 stores of 256 MiB, Zipf 0.9, a flush per 8 writes, measured after
writing the data three times; small machine.

| | In place (1 run) | Log (3 runs) |
|---|--:|--:|
| Saved writes/s | 36,000 | 406,000-430,000; 467,000-483,000 with the paced cleaner |
| Space / live data | 1.0 | 3.3 |
| Cold 4 KiB reads/s, 16 in flight | 36,000 | 57,000-61,000 |
| Cold 1 MiB reads/s of randomly written data | 3,048 | 221-373 |

The log is the default. Its price is space, and large reads of data that was written at random, so the in-place engine
stayed available on a disk at first (until the commit "Allow the in-place engine only on tmpfs"). It lost that option for correctness: blocks and checksums reach a disk
independently, so after a power loss it computed all checksums again and accepted any corruption. A write-intent bitmap only
narrows that window, and journaling the data is the log engine.

Whole system, `fencefs bench --workload curlew-saturation`, 220 hosts and 16 units on the large machine, one run each, no violations:

| `--set` | Live data | Saved writes/s | Sync p99 |
|---|--:|--:|--:|
| `working_set_mib=1 warmup_s=40 duration_s=20` | 4 GB | 465,000 | 151 ms |
| `working_set_mib=3 warmup_s=150 duration_s=60` | 12 GB | 358,000 | 258 ms |
| nothing; first version, one stream, small pages | 16 GB | 125,000 | 579 ms |

The last row needs 50 GB of disk and was not repeated. In it the disk fell from 1,550 to 475 MB/s after some 25 GB. We suspected the store,
but fio writing 35 GB sequentially shows the same periods at 460-490 MB/s, so the limit is below the guest. They also occur in the 12 GB row.

### The index

A map in memory needs checkpoints of its own and must fit in memory, so we did not build one. The index is a mapped file that gets an
entry only after the data is durable, and the kernel may then write or evict any page at any time. Data bypasses the page cache:
16 busy stores had 1.2-1.4 GB resident for 4 GiB of live data. Open scans the index. A synthetic one for 1 TiB took 1.65 s cold and
0.7 s cached, and replaying 8,000 records, about the most there can be, took 0.55 s (large machine, 3 runs each).

At first an entry that corruption had zeroed read as a hole, with no error. A digest of each index page would detect that, but after a power loss a page and its
digest differ legitimately, and computing the digest again would accept any corruption. A separate bitmap of allocated blocks is replayed like the
index, and names the lost blocks, so a mirror repairs only those. It missed an *older* version of a page, which needs no lying disk:
Linux marks a page clean when its writeback fails, and may evict it before the next checkpoint reports the error. The bit is now a 16-bit
hash of the entry, which misses one stale entry in 65,535 and makes the table a quarter larger.

### A full disk

The first version kept five free segments and refused every write below that, also overwrites. A fixed reserve cannot fix that:
uniform overwrites spread its garbage over all segments, and none becomes worth cleaning. The log now keeps 9/8 of the live data
allocated, and refuses first writes instead. Some segment is then at most 8/9 live, at the price of up to 8 copies per write.
Space that was allocated but never written looks like a hole to SEEK_DATA, so Open tries each hole to find its reserve again.
A trial on a real, full ext4 found what the tests had missed: after a discard, a first write still failed, because the log kept the
freed space and the write needed a new index page. The log now gives up a segment for it.

### Cleaning

Wrong guess: that skewed traffic is cheaper to clean. At a spare ratio of 1.5 it took 0.23 copies per write against 0.13 for uniform
traffic, because each segment mixes hot blocks with cold ones that must be copied out. The victim policy made no difference: greedy
and cost-benefit with age to the power 0.5, 1 or 2 all gave 0.23-0.24. Sorting writes by the age of the block they replace
(commit 3ae41db) gave 0.21; one sample is too noisy. The average age in a 2 MiB region works:

| Streams | Copies per write | Saved writes/s (`-units 4 -working-set-mib 1024 -passes 4 -flush-depth 256`, small machine, alternating) |
|--:|--:|---|
| 1 | 0.163 | 398, 352, 359 thousand |
| 2 | 0.087 | 474, 386, 391 thousand |
| 3 (chosen) | 0.079 | 427, 418, 430 thousand |

Spare space matters most (same flags with 3 passes, one run each):

| `store_spare_ratio` | 0.25 | 0.5 | 1 | 2 (default) |
|---|--:|--:|--:|--:|
| Copies per write | 1.48 | 0.61 | 0.24 | 0.07 |
| Saved writes/s | 115,000 | 201,000 | 301,000 | 336,000 |

### The cleaner's memory

We had reported 85 MB per unit, and expected a memory cap to be harmless because data bypasses the page cache. With 16 units in a cgroup of
3 GiB, all three runs failed about a minute in, at 2.8-2.9 GiB resident, when the kernel killed one or two units. The figure had left out a cleaner that is behind:
it kept 16 buffers of 4 MiB on the heap, and the garbage collector doubled them. It reads only headers and live blocks into them, so it now
maps them for one round. `-bench SteadyState -units 2 -working-set-mib 512 -flush-depth 256`, idle 32-core VM, alternating:

| | On the heap | Mapped for one round |
|---|---|---|
| Peak resident memory of two stores, MiB | 304, 306, 285 | 127, 127, 125 |
| Thousand saved writes/s | 455, 429, 423 | 439, 408, 426 |

The page faults may cost 2% of the rate. Under Curlew's 220 hosts at saturation a whole unit now peaks at 130-145 MiB.
The [comparison with peers](peer-comparison.md) has the steady states with and without the cap. In them the log took 3.2-3.3 times
the live data, and reading all of it back in order ran at 190-230 MB/s. The benchmark above read 324-371 cold MiB/s.

### Other changes, each by itself (small machine, 3 alternating runs)

| Change | Without | With | Kept |
|---|---|---|---|
| Records in huge pages: thousand writes/s in the first three passes | 383, 472, 465 | 586, 517, 528 | yes |
| The same, in steady state | 223, 328, 358 | 358, 304, 437 | |
| A commit's records written in parallel, in steady state | 223, 328, 358 | 306, 316, 372 | no: within the noise |
| Cleaner reads in parallel only when behind: sync p99 in ms (`curlew-peak` with 4 units at 60,000 writes/s) | 17.8, 22.8, 28.8 | 8.3, 7.3, 6.9 | yes |
| The same: thousand writes/s at saturation | 476, 447, 433 | 483, 475, 467 | |

We did not build an io_uring path: writing records was 6% of a unit's CPU profile.

### Deep queues

One comparison had given 131,000-144,000 saved writes/s for 32 images with deep queues, and we suspected small commits. Wrong guess: a
disk write averages 250-370 KiB there, and the disk is saturated. `tools/compare`'s deep-queue shape with `working_set_mib=128`, 10 s,
on 16 shared cores of the large machine, gave 356,000-385,000 before the changes below and 374,000-427,000 after; qemu-nbd gave
59,000-65,000 on whole images in between. The disk wrote 1.7-2.0 GB/s until cleaning began, and 1.4-1.6 GB/s beside the cleaner's
22,000 reads a second. The low figure did not recur. It equals the 460-590 MB/s of the disk's slow periods, which is our best explanation.

### Reads and partial writes

`fencefs bench --workload curlew-saturation` with 32 hosts, 256 images, `working_set_mib=2`, `queue_depth_per_host=32` and no rate limit,
allocation or migration; 16 shared cores of the large machine, ext4, 4 s runs, alternating. Each change is added to the previous one.

| Workload | Change | Thousand operations/s | Units' CPU, µs each |
|---|---|---|--:|
| 4 KiB reads | none: O_DIRECT | 59, 34, 40 | 193-307 |
| | reads below 64 KiB through the page cache | 215, 175, 186 | 51-64 |
| | hits answered within their batch (`RWF_NOWAIT`) | 321, 327, 314 | 28-30 |
| 70% reads, 30% writes | none | 79, 86, 78 | 135-149 |
| | both changes | 141, 148, 145 | 77-81 |
| Sequential 512-byte writes, waiting for a sync of every two | both changes | 61, 63, 66 | 148-160 |
| | the last partly written block stays in memory | 82, 87, 88 | 104-114 |

The working set fits in memory here. Where it does not, reads stay at the disk's limit, about 87,000 a second. So do random partial
writes, each of which needs a read, and large reads of scattered data: 256 disk reads for 1 MiB. Logging sectors without reading their
block, and rewriting scattered ranges in order, would lift those two; we built neither.

### An index larger than memory

`-bench ColdIndex -benchtime 1x -cpu 2` evicts the index and touches each of its pages once, which is the limit of a large working set.
It was not run under a memory cap. One store, large machine, alternating:

| Thousand requests/s | Page faults under the mutex | Pages requested beforehand |
|---|---|---|
| Overwrites, with their checkpoint | 6.0, 7.4, 6.6 | 19.7, 19.4, 19.7 |
| Reads, 16 in flight | 4.0, 4.0, 4.1 | 6.5, 6.5, 5.7 |
| First writes | 11.5, 15.4, 11.8 | 13.0, 11.6, 11.5 |

Reads are then bound by how fast the Go runtime hands on the processor of a blocked thread: `-cpu 16` gave 15.5.

### First writes and discards

Not improved in the store. With the same 32 hosts, random first writes into 256 images of 1 GiB reach 29,000-52,000 a second, and a mix with 10% 1 MiB
discards 27,000-45,000. Both wait for the servers, which grant and commit an extent for many of those writes, and use about as much CPU as the units.
A quarter of a unit's share of the first is writing back scattered index pages; the tags doubled their number.

## On tmpfs: in place, through a mapping

`-bench Overwrite -cpu 1,4 -working-set-mib 1024`, large machine, wall-clock µs per random 4 KiB overwrite:

| | 1 thread | 4 threads |
|---|--:|--:|
| CRC-32C alone | 0.21 | 0.05 |
| pwrite alone | 2.03 | 1.91 |
| Copy to a mapping alone | 0.73 | 0.22 |
| Log engine | 4.82 | 8.73 |
| In place, pwrite | 2.29 | 1.96 |
| In place, mapping | 1.43 | 0.42 |
| In place, mapping and prefetch (chosen) | 1.04 | not measured |

pwrite does not scale, because it takes the inode's lock. But SIGKILL can stop a copy to a mapping in the middle of a sector, so each
block goes through a redo entry first; without that, `TestKilledProcessLosesNoSavedWrite` failed in 2 of 30 runs. Reading partly
written blocks through the mapping as well cut a unit's CPU per misaligned 4 KiB write from 10.1 to 5.0 µs (small machine).

Still slow: with 10% 64 KiB discards a unit takes 18 µs per request on tmpfs, 59% of it in the kernel, freeing pages and allocating them again.
Delaying the hole punch would hide that, on tmpfs only; we did not build it.

## What the tests missed

We removed six protections of the log, one at a time. The random power-loss test caught three. The sync of relocated copies and the
two ordering rules between streams needed tests of their own.
