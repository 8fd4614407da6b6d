# A table sector that was damaged before the upgrade destroys intact copies (open)

Found by a model tester of the third table. It is a regression: 0.3.0~pre3 repairs these blocks.

**How it showed.** An idle pair was stopped, a sector of the primary's `tags` was scrambled, and both started with the new release. 256 saved blocks gave `EIO` on both.
A rolling upgrade is not affected, because each replica returns as the secondary.

**Cause.** The entries had no copy yet, and the secondary had left the in-sync set when it stopped. By content alone, such a sector [looks like a lost write](bug-repair-accepts-outdated-copy.md) beside an outdated peer.

**What failed.** Accepting the peer's block if one value agrees returned old data in that other case.

**Why the third table stays.** The losses that it ended needed only a crash or a broken stream beside one bad sector, at any time. This one is possible once per store.

**Left to try.** Accept one agreeing value if the peer shows the flush counter at which this store was opened, and has no unfinished resynchronization.

**Test.** The script, as an expected failure.
