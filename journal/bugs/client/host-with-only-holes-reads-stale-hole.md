# A host that had cached only holes read zeros over saved data

The README admitted it, and a model reproduced it. A host and a shared image's home unit were behind a partition, and the operator removed that unit.
Another host then filled a hole, where the first still read zeros.

**Cause.** A client proves its key live at a unit with storage of the file, which cannot be removed. If it knew none, it asked the home unit, whose removal waits
for the fence only if the file has no storage at all. The flush after the zeroing of a hole also went only there.

**Fix.** The home unit gives the proof only for an image whose whole map is cached as holes. Otherwise the client asks the server. A sync whose records lie only in holes
gets the proof of an empty one. `unit remove` counts only committed extents as storage, since a reader sees no others.

**Tests.** `TestHomeUnitAloneConfirmsNoHoleOfAFileWithData`, `TestSyncOfAZeroedHoleIsConfirmedByAUnitWithStorage`, and the script `host_with_only_holes_reads_stale_hole`.

**Cost.** Until a host has cached an extent of an ordinary file or a read-only export, its reads of holes need a server. Such a sync takes one more round trip.

**What remains.** A client of an earlier release still asks the home unit. Neither can be reached, so no server can prevent that.
