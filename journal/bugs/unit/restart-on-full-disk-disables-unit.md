# After a restart on a full disk, a unit stopped at every start

Found by a model tester of the third table. It was a regression of [that fix](stream-reset-destroys-intact-copy.md), and in no release.

**How it showed.** A first write got the last free block, and the unit restarted. The repeated write stopped it, and so did each replay. A sparse copy of a store did the same.

**Cause.** A region with a page in `copies.v1` counted as having space in all three tables. So the write was logged, and its page fault in `index` failed.

**Fix.** A start notes the regions that only the copies have. Their first change reserves the other pages, or gets `ENOSPC`.

**Cost.** None.

**Test.** `TestRegionWithOnlyCopiesRefusesAWriteOnAFullFileSystem`.
