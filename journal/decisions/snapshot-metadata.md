# Snapshots in the metadata and the leader

**Problem.** The [layer engine](layer-engine.md) redirects writes inside a unit. The metadata must say which extents each image, snapshot and clone sees, and through which handle,
without making an image that has no snapshot slower or larger. The leader must order its log entries and the units' commands so that any crash leaves a state that the next leader can finish.

## Where a birth is stored

| Option | Result |
|---|---|
| A field of the extent row, as first planned | A row grows from 32 to 40 bytes, which is 3.2 GB more for 400 M extents, also without snapshots. Every merge, relocation and restore must carry it. Not built |
| **A table of ranges beside the extents** | Chosen. It is empty until an image has a snapshot. A birth belongs to a file range, so a relocation keeps it without any code. A lookup in a layered file costs one more search per level |

Layer ids come from one counter, and serve as the generations. A child's id therefore exceeds its parent's, and "sees" is one comparison.

## A snapshot is a file

It has a file id, and the root directory resolves `IMAGE@SNAP` to it. Opens, read layouts, recalls, fences and mediated reads needed no change, and its deletion is the usual reclaim, which waits for its layouts.
A difference needs no births on the host: two read layouts show the holes and the handles.

## Departures from the plan

| Plan | Built | Why |
|---|---|---|
| A rollback raises `PlainFrom` and zeroes every later extent through the head | It frees the plain extents, and zeroes only those that a later snapshot sees | Nothing else sees a plain extent. Freeing it takes no map page and no later copy home |
| A layer has handles only where it has extents | A child has a handle wherever its parent has one | On every unit the tree is then a part of the logged tree, so "one child" means the same in both. An image can depend on a unit that it no longer uses |
| REMOVE LAYER gets the layer's extents | Then also the whole unit, in steps of 4 GiB, if the row still counts pages | Pages outlast a freed extent |
| A deleted template stays among the deleted files | A table of hidden files | The reclaim job would poll it for ever, and a full pool would wait for its space instead of reporting `ENOSPC` |
| Hold a group's images in the order of their ids | Lock their layers in that order, and queue for all images at once | Nested holds would recall one image after the other |

A rollback keeps the image's size, and the bytes beyond the snapshot's size read as zeros. RBD restores the size. Doing so would be one assignment in `BeginRollback`, since those bytes are zeroed anyway.

## Tests, and what failed

- A first `scanFile` shared a closure between plain and layered files, which allocated once per extent: 1,124 allocations in `BenchmarkScale/HandOffAgedImage`, against 101 before. With a method it has 85.
- The random log test draws the new commands in orders that no leader takes, and runs the extended checker after each. It found that `CreateClones` accepted a head that was prepared for a snapshot.
  The clone then replaced its own template, and the walk over its ancestors never ended. That run had no timeout, and exhausted the machine's memory.
- `TestRandomLayerOperationsKeepEveryImageAndSnapshot` compares every image and snapshot on real units with its expected bytes, through writes, discards, clones, rollbacks, deletions and failovers.
  At its end no unit may have a layer. `TestNextLeaderFinishesOrAbandonsEachOperation` ends the term inside each operation.
- A one-time run had a Go client save single 4 KiB writes through 33 snapshots, on three servers and unmirrored units, at a load average of about 200 on 32 cores. All bytes matched, also after a purge under those writes.
  The slowest write around a snapshot had a median of 35 ms and a maximum of 295 ms. The slowest of 20 writes between snapshots had 23 and 140 ms. 500 clones, one request after the other, took 6.9 s. The pause needs a quiet machine.
- The order of the commands is tested, not modeled.

## What a model tester tried

It found no lost write and no wrong content. Its tests are `test/cluster/snapshot*.go` and the event `snapshot_images` of `fencefs bench`.

| Tried | Result |
|---|---|
| 1,330 runs of `TestSnapshotSeeds`, on mirrored units under every fault | One bug: a relocation did not mark the copies of a layer's differences, so the landing checker took them for late writes. Two errors of the test itself: it deleted a snapshot twice, and compared mirrors across a checkpoint |
| Removing the recall, the common commit of a group, the zeroing of a rollback, or the journal's write before a flush | The first seed notices each of the first three, and the sixth names the last as lost data |
| Each pair of snapshot, clone, rollback and deletion on one snapshot, at eight offsets; crashes in the rollback and cleanup of 1,200 extents, and in a spread | Right bytes, and no layer or space left |
| Ten runs of `fencefs bench --workload random-faults --random-faults 1.5` with four snapshots of each of 16 images: 40 s, both engines, all three interfaces, ext4 | No violation |
| 4,000 snapshots beside 1,000 requests a second, on two pairs on ext4, at a load average above 50 | Done in the 58 s that were asked for, and all verified. The slowest write took 449 ms, which needs a quiet machine to mean anything |

- Random faults rarely begin inside a command that takes 15 virtual milliseconds. So one operation delays the leader's links to the units, and crashes a node within that command.
- Filling a simulated disk once did not fail 84 MiB of first writes, because the ring then gives up its log and its reserve. A new operation keeps the disk full. On such a disk a plain image is flushed and fenced, and a deletion lets the guest resume.
  Only the injected fault of `fill_unit_disk`, which also refuses overwrites, fails the journal's write.
- The landing checker needs no layer handles. It identifies a write by its payload, so each clone, and each image after a rollback, writes under an identity of its own.
- On a unit that never had a layer, the layers read two blocks of zeros before the leader's first UNMAP, and write nothing.

They were off until [snapshot-gate](snapshot-gate.md).
