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
