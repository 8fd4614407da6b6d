# Keeping the promises for the stock Linux client

All runs: `go test ./test/interop/kernel`, Linux 6.1.197 and 6.12.124 under QEMU 7.2 with software emulation and one virtual CPU, on a
32-core AMD EPYC machine that other work shared, with server and unit data on ext4.

## The problem

Against Linux's own server this client lost fsynced data across a server restart in 10 of 10 files. It never flushes a device, treats
several LAYOUTCOMMIT errors as success, and repeats a fenced write through the server. We cannot change it, so the layouts that it gets
must be harmless whatever it forgets: committed and zeroed extents below the size, FUA writes, and block ranges enforced at the unit.

That design passed the failover, restart, power-loss and pause scenarios on its first run. It then gave wrong *reads* in three ways,
none of which the fault scenarios touched. All three are kernel behaviour that the server now avoids.

## 1. Extents survive a recall

Suspected from the source: extents live in a per-file tree that LAYOUTRETURN does not prune, and on insertion the old mapping wins.
A simple punch-then-write test passed, because the tree is freed with the layout header once the file is idle. With four readers keeping
the header alive (`RemapUnderLoad`), another host freed and rewrote a range, and both kernels failed: 6.12 read zeros and 6.1 an earlier
round's data. A trace showed a write going to LBA 8 right after a layout that mapped it near LBA 4096. The unit refused that write; nothing
refuses a read.

Our first version of the test saw only the refused write, and we briefly doubted the theory. Reads and writes use separate trees, and the
test had not read the range before it moved.

| Option | Verdict |
|---|---|
| Recall the whole file | Already in place; not enough |
| Zero in place and never free while a stock client has the file open | Not built: the kernel always has the file open when it punches, so it could never free space |
| No layouts after a free until the file is reopened | Not built: one discard would send a long-lived file through the server for good |
| Recall twice | Chosen |

The kernel prunes the tree when a recall finds a valid stateid and no layout segment. So the server answers the first return with the
stateid still present, releases nothing, and recalls again. The second answer, NFS4ERR_NOMATCHING_LAYOUT, releases the range. An idle
client gives that answer at once, so the usual handoff pays nothing: means of 26-33 ms to the guest and 9-13 ms from it, over 10 rounds.

Two mistakes on the way:

- The stateid's sequence number was advanced twice for one recall. Linux accepts only the successor of what it last saw, delayed the recall
  until the lease ended, and was fenced. Logging the increment before sending has the same effect after a failover, so a recall's increment
  is now logged only with the return.
- We first deferred *every* return of an open file. But after a device error the kernel returns its layout and repeats the write through
  the server, and that return is what stops the original at the unit. Found by reading, not by a test. A return that answers no recall now
  takes effect at once, and a deferred one still withdraws the blocks.

## 2. An unaligned read runs off its extent

fsx passed 15,000 buffered and 4 KiB `O_DIRECT` operations, and then failed on operation 15 with `-Z -r 512 -w 512`: zeros from offset
0x20000, the end of an extent. `bl_read_pagelist` maps one page of the buffer at a time. If the extent ends inside that page, its unsigned
remaining length wraps, and the rest of the request is read from the following blocks, which may belong to any file.

The generic pNFS code does split a request at the end of a *layout*. So a stock client's layout now has one extent. The cost is one
LAYOUTGET per extent instead of one per 90. After that, fsx passed all 20,000 operations on both kernels.

## 3. A read beyond the size returns data

Seen in the same function while reading it for the previous bug, and then reproduced: under a layout, a 4,096-byte `O_DIRECT` read that
starts beyond the size returned 3,584 zero bytes instead of none. Read layouts now end at the last whole block, as write layouts did already.

## Back channel after a failover

A new leader does not know the callback slots' sequence numbers, and Linux checks them. Replicating them would cost a log entry per
recall and still be off by one after a crash. The new leader sets SEQ4_STATUS_BACKCHANNEL_FAULT instead. The kernel replaces its session
and keeps its opens and layouts. The whole `RecallAfterFailover` step, election included, took 0.7-1.3 s.
