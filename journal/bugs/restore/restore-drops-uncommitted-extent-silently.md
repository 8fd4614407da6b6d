# A restore dropped saved writes in an extent that was uncommitted at the backup

Found by a model tester of the operator's tools.

**How it showed.** A guest had an unflushed first write during the backup. The restore lost it and every later saved write in that extent, and named nothing.

**Cause.** The restore freed all provisional extents, and its search for later data left them out.

**Fix.** The restore reads those extents first, and names each image that has data in them, or that it could not search.

**What failed.** The first fix kept the extents, and so [showed a fenced host's writes](restore-revives-fenced-hosts-write.md).

**Test.** The script `restore_drops_uncommitted_extent_silently`, and `TestRestoreMapsNoProvisionalExtent` for the searched ranges.

**Cost.** The writes are still lost, like those in any extent that was committed after the backup. An image is also named if another has reused such an extent.
