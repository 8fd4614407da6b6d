# Freeing the space of layers on a full disk

**Problem.** A deletion, a rollback and a discard free space, but first needed some: a map page and a directory for each region, or a hole at home. On a full disk they never ended.

## Ending a head's layers

After the last snapshot, the head's blocks go home, and its extents lose their handle. The guest must not redirect another block in between.

| Option | Result |
|---|---|
| The head owns every block at home, as in 0.4.0 | One recall, but 8 KiB for each 2 MiB of the image, also where nothing has changed |
| A flag in the head's row | No page, but a new stored format, and wrong for a clone or beside an older snapshot |
| Ownership in the unit's memory | The leader would have to infer that no failover has dropped it |
| Copy again under one recall at the end | The pause grows with the image, and with what a busy guest has written during the whole cleanup |
| **Copy again under a recall of each step** | Chosen. A step covers at most 4 GiB and about 1 s, which bounds the pause. `MakeExtentsPlain` makes the head the birth of its extents, also beside older snapshots |

The cost is a recall, a flush and an entry for each step that has such extents. Deleting the older of two snapshots has none.
An old disk can precede a copy whose extents are plain in the metadata. A restore therefore gives such an image a new head, through which it reads all extents.

## The reserve

| Option | Result |
|---|---|
| A write with priority in the store | It would need three engines and the mirror's protocol |
| Pool blocks that are overwritten in place | No race, but a directory and home have fixed addresses |
| A page and a directory for every region of the unit | 80 GiB of writes for 20 TiB |
| **Filler at the end of the pool, which is deallocated on demand** | Chosen: 16 to 64 MiB, and no new format. It also reaches the secondary |

A guest that repeats a refused write would take the deallocated space. So until the spare area is full again, a write that needs space must refill it first.
The area covers the zeroing of 3 to 15 GiB. A longer rollback also gets the space of the discarded head, and needs none once the later snapshots are deleted. Otherwise it [still waits](../bugs/metadata/large-rollback-on-full-disk-blocks-image.md).

## Preallocated extents

The cleanup freed every extent without data. It now frees only what a discard or a rollback has recorded.
Recording allocations instead would leave out those of 0.4.0. Discards from before cluster version 8 are not recorded, so their extents stay until the next discard.
