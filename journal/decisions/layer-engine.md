# The layer engine

## The problem

A hosting company cannot use a block store without snapshots and clones. Once every image has a nightly snapshot, each guest's first write to a block takes the new path.
So that write must cost about 4 KiB and no extra flush, and an image without snapshots must cost what it did. [docs/layers.md](../../docs/layers.md) has the result.

## Where the old block goes

Prototypes on the `log` engine and on an early ring, with only first overwrites of a random 2% of the blocks, without a mirror, on a disk whose speed varied twofold (medians of 5 to 12 runs):

| Design | Thousand writes/s | Space for each changed byte |
|---|---|---|
| No snapshot | 53; 38 | |
| The unit copies the old block first | 6; 7 | 1.8; 1.2 |
| Shared extents, copied by reference | Not run: no engine shares blocks | |
| Sparse overlay extents | 39; 25 | 1.4; 15 |
| **Redirect to a packed pool** | 44; 32 | 1.3; 1.3 |

An exhaustive model of the journal, and one of the pages, gave rules J1 to J5 and P1 to P3. The engine departs from them where the models had left something out.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Order of a page's update and its descendants' | One transaction, in runs of blocks short enough to fit the journal | The model's order, newest page first, with unique zero markers. It leaves a descendant that differs from its ancestor after a crash. With one transaction, an entry that is not owned always equals the ancestor's, so the check can verify that, and one record zeroes a whole page |
| A write to a layer that has descendants | They inherit it | Refusing it. A relocation writes snapshots into regions where the head may already have a page |
| A new page | Written to the pool at once, and verified like data | Logging its 512 words: 8 KiB of journal. Logging "copy that page": the source may have changed before the replay |
| A checkpoint's source | Copy the cached block, flush the journal, write the copy | Applying flushed records to the stored blocks: a read for each |
| The journal's last block | Rewritten at each flush | A new block for each flush: a checkpoint every 2,048 flushes, each with a page for nearly every write |
| Time of recovery | At the first use of a layer | During the promotion: plain images would wait, and a corrupt journal would keep the whole unit down |
| Locks | 1,021 stripes of regions, held across their I/O, and one mutex for memory only | Reference counts on pool blocks, so that reads need no lock: not built |
| A lack of space or of journal | The caller runs the maintenance itself; goroutines only do it earlier | Waiting for a goroutine: its errors need a way back, and the crash simulation would not be repeatable |
| COPY HOME beside a guest | Copy all regions, flush once without a lock, and copy again only those that changed | A flush under each region's lock: 40,960 flushes for 80 GiB, each of which stalls a session |
| Its report of zero extents | A command of its own | A reply to COPY HOME: the initiator has no bidirectional commands |
| Who owns home | Only a layer that COPY HOME has given the block | "A root owns home": a missing row would then overwrite a snapshot |

## What went wrong

- The design assumed that the store never tears a block, but `Store` promised only whole sectors. The first test of real units under power losses read a torn block: the fault injector tears them, and would have torn the journal too.
  Every engine has one checksum for each block, so none can serve a torn one. The contract now says so, the store's crash tests check it, and the injector tears only below the layer area.
  Tolerating torn blocks would need a checksum of each new block in its record, which a later overwrite in place makes false.
- A failed checkpoint returned all its blocks to the dirty list, also those that it had written. The cache could replace such a block, and the old copy could then be written after the new one. Found by reading.
- A superblock of zeros meant "never had a layer", so losing it would have let SET LAYERS format the area again. Recovery now also reads the table's first block.
- Without the flush of home (P3c), 12,000 random crashes still passed. The simulation now crashes in one of eight flushes, after the journal's write, and finds every removed rule within 30 seeds.
- The simulation first compared each layer's count of pool blocks with the reference. That differs rightly when a guest writes during REMOVE LAYER.

## Figures

All are from a shared 32-core Xeon VM at a load average of 80 to 100, on ext4, with the ring engine, no mirror and 4 goroutines. They show no large cost, and cannot resolve 10% or 20%.

| Benchmark | Runs |
|---|---|
| `BenchmarkRandomWrites`, 200,000 over 1 GiB, µs each | Plain 5.7, 6.5, 5.6. From a snapshot 26.7, 6.5, 5.7, with 1.02 bytes written for each |
| `BenchmarkRedirection`, over 64 GiB, on a device that discards | 2.2 µs each; 3.7 µs of CPU with checkpoints. The largest part is cache misses on the page and the region |
| `BenchmarkRandomReads`, cached pages, µs each | 1 snapshot: 28, 3.4, 3.8. 100 snapshots: 27, 2.3, 2.6. Each first run reads the disk |
| The same, with the region evicted before each read | 1 snapshot: 15, 33, 45. 100 snapshots: 12, 40, 35 |
| `BenchmarkRecoveryOfAFullJournal`, in a store that stayed open | Mean 176 ms and at most 227 in 10; in another 3, mean 211 and at most 273 |
| `BenchmarkZeroing80GiB` | 0.9 s |

Not tried: prefetching the entries of a batch, as the store does for its own tables; and putting a region's first change into its new page, which would save one of the five blocks that a lone write to a new region costs.
