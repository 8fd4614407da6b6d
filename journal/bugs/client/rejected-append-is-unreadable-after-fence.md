# A rejected append was unreadable after a fence

A model tester of the fixes found it. The read of a completed append failed with `ErrNoSpace` until the disk had space.

**Cause.** A read of rejected records first proves that the claim is intact. It did so with a regrant, which zeroes the file's tail, and the full disk refused that.

**Fix.** From cluster version 5, the companion procedure `FIND_CLAIM` returns the intact ranges and changes nothing. A recovery uses it too, and so drops only the
blocks that another host has written, where it used to drop each record of up to 256 KiB that had such a block.

**Tests.** `TestRejectedAppendStaysReadableAfterAFence`, `TestReplayDropsOnlyOverwrittenBlocks`.

**Cost.** One more call for such a read.

**What failed.** A recovery first dropped those blocks before its regrant. On a full disk, the File then failed before its other writes were saved, and
`TestRejectedRegrantSurvivesARecallAndARestart` failed now and then.
