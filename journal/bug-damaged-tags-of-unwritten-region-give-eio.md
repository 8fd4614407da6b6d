# Damaged tags of free space gave a later image EIO

Found by a model tester of the units. Release 0.3.0~pre4 has it too.

**How it showed.** A sector of `tags` for blocks that were never written was scrambled. The resynchronization invalidated them on both replicas, and an image that was created later got `EIO` where it had not written.

**Cause.** Such a region has no copies, so its entries looked like those of an earlier release after a zeroed sector of `index`.

**Fix.** A written region has a page in `index` and in `copies.v1`, and damage to a sector removes no page. A start clears the tags of a region with neither page, provided that `index` has pages and each has its copies.
The first write to a region clears its tags too, because they may have been damaged since the start.

**Test.** The script, and `TestUnwrittenRegionSurvivesDamagedTags`. `TestTagsExposeALostIndexPageWithoutCopies` guards the data of earlier releases.

**Cost.** If both files lose the same page from their file system, the region reads as zeros. The first start after an upgrade from 0.3.0~pre3 or earlier has no copies yet, and still needs [a proof](bug-two-damaged-tables-destroy-intact-copy.md).
