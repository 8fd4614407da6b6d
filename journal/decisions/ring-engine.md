# The ring engine returns, with a table that can be verified

## Problem

The log engine takes 3.3 times the space of its data, scatters that data, and decides by a vote of three tables, which two damaged ones win.
The circular log of commit d32b209 ends the first two, but was [withdrawn](withdrawn-store-and-replication.md). Its checksum mismatch came from its own fault injector,
which rewound the checkpoint while a destager was waiting. Reading it again found four defects that do lose data:

1. A transient read error of the log made destaging write a filler home and free the slot.
2. A transient read error of the table made the sweep destroy the other entries of that page.
3. There was one table. After a lost write to it, a saved first write read as zeros.
4. One zeroed table sector on a primary made a resynchronization invalidate the secondary's copies.

It returns as a third engine behind `store.Store`, so that the mirror's and the unit's protections apply unchanged. Reverting the withdrawal conflicted in 133 files.

## Detecting a lost write

| Option | Verdict |
|---|---|
| Two copies, each page with a position; the newer wins | Misses a write that both lose, and a first write that both lose looks like a region that was never written |
| Three copies and a vote | The log engine's loss |
| The page's checksum in a parent | After a crash the page may be newer than its parent, so pages would have to alternate between locations |
| **The page's position in a parent** | Chosen. A later position than the parent's is that of an interrupted sweep, whose changes the log still has. The parent is a directory, whose own positions are in the checkpoint |

A sweep takes only what a checkpoint calls durable. Otherwise a frame that looks torn could end the log before a position in the table, and that position would be used twice.

## When both copies are lost

Detection gives errors, and a primary with an unknown checksum cannot prove a returning secondary's copy. That is the log engine's other loss.

| Option | Verdict |
|---|---|
| Accept the peer's copy if it equals the local data | A vote. If the disk lost the same write to the data and to both tables, and the peer missed it, the old data returns with no error |
| Proofs from the history of the pair, as the log engine has | They leave a gap for a primary that has long run alone, and do nothing for an unmirrored unit |
| **A digest of the page's checksums in the directory** | Chosen. The checksums are computed again from the data, and the digest proves them. No peer is needed |

The first design of that digest was incomplete. It describes the page as of the last sweep, and destaging skips a block that is overwritten later, so under load a busy
region lacks a checksum that the digest needs. Destaging every such block would roughly halve the window in which overwrites are absorbed (reasoned, not measured). So each log entry carries the checksum
that it replaces, for 4 bytes. A deallocation covers many blocks and cannot, so their last data is still written home. Holes could not be told from the data either, because a punch
may fail or be withheld, so the record has a bitmap. That bitmap also lets `AllocationStatus` and the write path work without the table, and the record's highest change number lets `ListChanges` skip unchanged pages.

The costs are 56 bytes of memory per MiB, twice the table's writes, and frames of 83 entries instead of 100. The correction of single bits in an entry is gone; the second copy replaces it.

### Several damaged blocks and a stale mirror

One digest covers the whole region, so a few damaged blocks made every lost entry unknown. An unknown entry counted as changed, and the catch-up then invalidated the secondary's intact copies.
A search over the secondary's checksums found only few damaged blocks, and nothing once a write had replaced the digest.

| Option | Verdict |
|---|---|
| A digest that a write updates instead of replacing it | It needs the old checksum, which is what is lost |
| An erasure code over the checksums | It corrects a fixed count, and one run of bad sectors exceeds any |
| A third table while the pair is degraded | The same case with one more damaged copy |
| **The record says which blocks have changed since the mirror had everything, with a digest of those** | Chosen. The others never count as changed, so the secondary keeps them, and the changed ones are proven without them |

Any value of the mirrored sequence is sound, because the record only claims that the other blocks have no higher number. The replicas exchange it five times a second while it rises, and the checkpoint keeps it.
The record grew from 60 to 112 bytes, which doubles the directory, its memory and the checkpoint's roots. The sweep writes at most one more directory page for 64 table pages; the time was not measured.
What remains are the blocks of the last 0.2 s, and a secondary on an old disk. Only the search covers those.

## Read errors

The log engine gives up a table sector after 0.6 s. The ring has no reason to hurry while it has free slots, so it retries until writes need the space.
A bad slot therefore holds back the idle drain until a scrub repairs the block or the log fills.

## Space

Chunks of 64 KiB made a wide working set take 20 times its data. Allocating single blocks on the write path would call `fallocate` for each first write, which on ext4 waits for the file's
direct I/O, and needed a sync of the table before the next commit, which took 1.3 s during a sweep. Only counting the space in memory fails the store once another program fills the file system.

So a file holds the space, and the sweep exchanges it for home blocks, in address order and with neighbors merged. Blocks that are first written in different passes of the log become separate extents; that was not measured.
The reserve is synced within a second, not before the acknowledgement. If a power loss drops its growth and the file system is full before the next start, the log shrinks, and at worst writes get ENOSPC. No data is lost.

A test on XFS found a race: a first write failed with ENOSPC because a background round had released the last deallocated blocks between its attempt and its own request for space. It now tries once more.

## A corrupt log

Dropping the whole log would be simplest, since the mirror compares everything afterwards. But it can hold minutes of writes, of which this replica may have the only intact copy.
So a discard drops only the rest of a damaged frame's segment. Only without a usable checkpoint does the log restart, far beyond every position in the directory.

## Tests

The ring's own fault injector is replaced by a simulated disk with a volatile cache. The tests of `internal/unit` run once with each engine.
`TestProtections` was unsteady with the old injector, which could not lose a record that destaging had passed. With the common injector it passed 4 of 4 runs on a busy machine.

## What a model tester tried and found

It read the recovery, sweep and space code, and wrote a failing test for each suspicion before its fix. Random faults had found none of these.

| Trigger | Effect | Fix |
|---|---|---|
| Lost writes to both checkpoints, from before a restart | The log's frames had another incarnation, and the old roots named no page of the directory. Saved writes read as zeros | A third copy |
| A lost write of a header over one that a power loss had torn; or a crash after a discarded log, before a summary was rewritten | The old frame or summary had the right position, and was accepted. Saved writes were missing, with no error | The checkpoint has a digest of each segment's entries |
| A stop during a sweep, and one sector damaged in both directories | 8 MiB were corrupt, although both tables were intact. Paced sweeps make that state common | Each page keeps the position that the root has for it |
| A read outage that ends between a failed read and the probe, with a full log | Readable sectors were given up | One more attempt, between two probes |
| An outdated `store.json` | The store was created again over its data | A checkpoint that an Open has written prevents that |
| One unreadable data sector in the last segment | The start was refused, for the error of any slot counted for all | Errors by slot |
| One unreadable sector of a checkpoint | The start failed, because the page cache had to read the rest of the page | Whole blocks, with O_DIRECT |
| Three stores fill one file system | In 8 of 8 runs one lost its reserve to the others, and refused overwrites | First writes and sweeps leave 4 MiB free; 20 of 20 pass |
| Space returns after the sweep lacked it | A full log refused writes until the next round of destaging | Any success clears that state |

For the checkpoints, detection was the alternative. A frame of a later incarnation would show them outdated, but a guest's old data can imitate a header, and so could stop a unit.
Two copies are written together, so the third adds no wait. Its cost, and that of the digests, was not measured.

The first fix for the shared file system, a margin for first writes alone, still failed 6 of 10 runs. A trace showed that the other stores' sweeps took the space, and then used their own reserves for more first writes.
A program that keeps taking every free block still wins that race.

Nothing more was found by 5,760 cases of a crash and damage to two random files (`TestCrashAndDamageToAnyTwoFilesNeverGiveWrongData` with 120 seeds), or by
`ring_loses_data_to_disk_faults.py` on ext4 and XFS, unmirrored and in ring and mixed pairs. The black-box checker had no violation, error or hang in 8 runs of 75 s
with 365 power losses, kills, old disks, bit flips and full disks. Of 50 runs of `bench --random-faults 2`, of 30 s each, none lost data or hung. One reported a takeover before a preempt, which was an error of the checker:
the source had returned its layout at the destination's open and was then killed, so no fence was due. `TestSourceThatFallsSilentInAHandoffIsFencedIfItHoldsALayout` scripts both cases.
