# The ring's sweep skips what is overwritten

## Problem

`curlew-unit-wide` writes one block in each of 64,000 regions. At 55,000 writes/s its sync p99 was 1-6 s, and the disk got 45,000-58,000 write requests a second ([ring-speed](ring-speed.md)).

All runs are on VMs of 32 AMD EPYC cores that ran nothing else, with both replicas on one ext4 virtual disk. No run had a violation.

```sh
perf record -a -e block:block_rq_issue -- fencefs bench --workload WORKLOAD --interface vhost-user --unit-replicas 2 --set warmup_s=10 --set duration_s=20
```

Each request was attributed to a file by its sector and the files' extent maps. The table has one run of each build, and counts for each saved write and replica.

| Requests; bytes | Before | Now | The least of any design |
|---|---|---|---|
| Log, writes | 0.014; 4,793 | 0.062; 4,510 | One request for each commit; 4,096 |
| Flushes | 0.009 | 0.048 | One for each commit |
| Log, reads | 0.018; 177 | 0.016; 149 | 4,096 bytes for each survivor, about 80 |
| Home | 0.005; 21 | 0.0004; 7 | None while survivors are appended again |
| Both tables | **0.434; 1,869** | 0.057; 232 | The same |
| Both directories | 0.001; 672 | 0.041; 209 | The same |
| Checkpoints | 0.001; 87 | 0.001; 105 | About none |
| The file system's metadata. It has no journal | 0.007; 29 | 0.009; 38 | None |
| Background requests in all | 0.47 | 0.12 | About 0.02 |

Commits are more frequent now because the disk keeps up. Before, nine in ten requests wrote a page of the table for a block that was overwritten before it reached the tail.
The sweep took every change of half a pass of the log, so it wrote nearly every region twice in each pass. Writers then waited up to 2 s for the end of a sweep.

## Options

| Option | Verdict |
|---|---|
| Pacing | The requests alone take a third of this disk's time. It had been tuned twice |
| A longer log | Tried before: with 12 slots for each region, the logs of 7 GB ran into the disk's slow state |
| Append the pages of the table to a log | It saves requests but no bytes, and each record would need the page's location. Not built |
| A table that describes only the home blocks | It needs no old checksum in the log, but a dense region is written by every sweep. Not built |
| **Write a page when the tail nears a live change of its region, with all changes up to the head** | Chosen. A dense region is written about once in a pass, and a hot sparse one never |

Skipping a change breaks four assumptions. Each now has a rule, or a condition, with a test that fails without it.

- **A rebuild needs the checksum that the table has.** An entry carried that of its predecessor, which may now never enter the table. So it carries that of the last swept version (rule 5g).
  The sweep marks what it takes and fixes its end at the head under one lock, and therefore flushes the log. A change is skipped only if its successor has the same old checksum.
  That is a stored fact, so it also holds for a log of release 0.4.0, and for the marks that a crash has lost.
- **A sweep after a crash wrote every page of the interrupted one.** A region whose block has been overwritten since would be left with a page ahead of its record, and a lost directory could not be rebuilt.
  The checkpoint now has the sweep's range (rule 5h). We first made each first sweep complete, which would have stalled a restarted replica for all of its regions.
- **Two sweeps had different positions.** Two partial ones can follow each other without a write, and a lost write of the directory would then turn saved blocks into holes. Each appends an empty frame (rule 5i).
- **A gap in a sequential run could go home.** A skipped block would replace the only source of the table's checksum.

## When a sweep starts, and how long it is

The later it starts, the more it skips, and the less time it has. Its window is 6 slots for each expected page, between a sixteenth and half of the log. It expects the pages of the largest recent sweep, and one for each block of the reserve,
because first writes are never skipped. With a fixed window of a quarter, a small run on a busy machine had 0.16 requests for the table and the directory; the larger runs with this window have 0.085-0.097.

A sweep also takes only as many pages as it can write before the log is full, and at least 512. So writers that outrun it wait for 512 pages at a time. Before that limit, a run on a VM with 8.5 stolen cores
wrote nothing for 3 s behind a sweep of the prefill's 40,000 first writes. A relocated block needs no sweep, because the table has its version. Neither change was timed by itself.

## Results

Each run has 10 s of warm-up. *Steal* is the mean number of cores that the hypervisor took. The builds did not alternate here, and the old one has [three more runs](ring-speed.md#the-gate-again), with a p99 of 1.2-3.1 s.

| `curlew-unit-wide` at 55,000/s | Measured, s | Steal | Sync p50, ms | p99 | Longest |
|---|--:|--:|--:|--:|--:|
| Before | 14 | 0 | 11.7 | 3,456 | 3,899 |
| Without the limit on a sweep's pages | 16; 16 | 2.5; 8.5 | 5.4; 1,493 | 1,141; 16,643 | 1,659; 22,606 |
| With it | 20; 20 | 0.9; 0.1 | 15.5; 2.3 | 3,255; 50 | 4,268; 397 |
| And with steps that are bounded by the disk's rate, on another VM | 26; 26 | 0.8; 0 | 2.9; 2.3 | 13; **8.2** | 64; **34** |

The target of 10 ms, with no sync over 100 ms, is met in one of the last four runs. In the two of the third row, the log kept moving, so no writer waited for long. In the worse one, commits were under half as frequent, and so slower.
That points to the disk or its host, but the disk's service times were traced only for the last row. There a request of the log took 0.1-0.3 ms on average and at most 16 in the measured period, and a probe of the two logs alone was at most 3 ms late.

| `curlew-unit` at 94,000/s, 10 s after 8 s, alternating | Sync p99, ms |
|---|---|
| Before, on two VMs | 7.4; 6.3; 5.6 |
| Now | 6.6; 763 with 1.2 stolen cores; 6.6; 18 |
| Now, on a third VM, where it ran first | 8.5; 8.3; 8.1; 9.2 |
| Before | 7.3; 6.9; 6.5; 25 |

**So the dense case has about 1 ms more at its p99:** the medians without the run with steal are 8.3 and 6.9 ms. The cause is not known. The suspects are the shorter window, and the more frequent scans and checkpoints.
We widened the window by the number of a sweep's changes. Its one run without much steal had 8.2 ms. The other five runs of both builds had 1.5-6.6 stolen cores and a p99 of 0.2-4.5 s, so that change was dropped.

The builds then alternated on one more VM: c0c43413, and bf258435 with all of these changes. The wide case ran for 25 s after 10 s, and the dense one for 15 s after 8 s, right after it. No run had a violation or a fence.

| Three runs | Thousand saved/s | Sync p99, ms | Steal |
|---|---|---|---|
| Wide, before | 55; 50; 41 | 2,382; 22,012; 18,790 | 0; 0; 0 |
| Wide, now | 55; 55; 55 | **8.4**; 10,469; 5,436 | 0; 0.4; 0 |
| Dense, before | 87; 95; 94 | 1,711; 1,049; 62 | 0.1; 2.2; 0 |
| Dense, now | 91; 94; 94 | 436; 51; 12 | 0; 1.0; 0.6 |

**So the wide case holds its rate, but has met its latency target in only two of seven runs, and still stalls for seconds without steal.** The old build's dense case was far slower here than on other VMs, which suggests the disk's slow state. The disk was not probed.

On a further VM, alternating searches for the dense case's highest rate within 10 ms gave 66,000, 109,000 and 51,000 for c0c43413, and 109,000, 110,000 and 114,000 for 41d20ad3, with a steal of up to 0.3.
Single slow steps ended the two low searches, so that shows no loss, and no certain gain.

What is left is the survivors: each costs two pages of the table and about 1.4 of the directory, although nearly all are then appended again. Appending them before the sweep would save that.
It needs the sweep to read the log, or destaging to fall back to a sweep when it cannot append, and was not built. Where the working set exceeds the log, nothing is skipped, and the only gain is one write of a page in each pass instead of two. That was not measured.

## An import need not be written twice, but that is not why it is slow

`curlew-unit-full` right after its import of 10 GB saved 85,000 of 94,000 writes/s, with a p99 of 14 s. The disk took 1.5 GB/s for the first 11 s of the import, and then 0.3-0.7 GB/s for 13 s, of which 7 were under the load. The load alone needs 1.1 GB/s.

A probe wrote the least that any design can: 10,000 MiB once, and then a circular log of 1,800 MiB, all sequentially in requests of 1 MiB with O_DIRECT and O_DSYNC.

| Seconds | 0-6 | 6-11, until the import ends | 11-16 | 16-26 |
|---|---|---|---|---|
| MiB/s | 1,153-1,497 | 347-413 | 335-426 | 1,560-2,108 |

So after an import that is written once, this disk still has under half of the 0.82 GB/s that the two logs need, for 5 s. No engine holds 94,000/s there. Writing an import once would shorten its first 8 GB, and was not built.

## Costs

- A sweep flushes the log and writes a checkpoint, and there are about eight in a pass instead of two. Each scans the log's entries, for 0.2 µs of CPU for each write.
- Pages of the directory are written singly, and are now a third of the background requests.
- The reserve holds the space of a first write for longer. A start looks up the directory for each entry of the log, which was not timed.
