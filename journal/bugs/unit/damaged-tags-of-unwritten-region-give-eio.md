# Damaged tags of free space gave a later image EIO (open)

Found by a model tester of the units. Release 0.3.0~pre4 has it too.

**How it showed.** A sector of `tags` for blocks that were never written was scrambled. The resynchronization invalidated them on both replicas, and an image that was created later got `EIO` where it had not written.

**Cause.** Such a region has no copies, so its entries looked like those of an earlier release after a zeroed sector of `index`.

**What failed.** A start cleared the tags of a region without a page in `index` or `copies.v1`. A region that had lost both pages then [read as zeros](lost-table-pages-read-as-zeros.md), so that was undone before any release.
A primary alone cannot tell the two apart, and an error is the safe answer.

**Test.** The script, as an expected failure.
