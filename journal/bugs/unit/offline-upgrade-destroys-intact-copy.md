# A table sector that was damaged before the upgrade destroyed intact copies

Found by a model tester of the third table. It was a regression: 0.3.0~pre3 repairs these blocks.

**How it showed.** An idle pair was stopped, a sector of the primary's `tags` was scrambled, and both started with the new release. 256 saved blocks gave `EIO` on both.

**Cause.** The entries had no copy yet, and the secondary had left the in-sync set when it stopped. By content alone, such a sector [looks like a lost write](repair-accepts-outdated-copy.md) beside an outdated peer.
Three fixes in a row chose one reading of those bytes, and each lost the other case. The earliest design relied on the pair's history alone, and revived fenced hosts' writes.

**Fix.** Both are needed. A peer's copy is accepted only if a value of the entry describes it, which excludes a write that only the peer received, and if something proves that no later version was saved:

1. No other value can describe a version. Zeros no longer count as such a value, because they describe a deallocation.
2. The log has an unbroken run of sequence numbers from the block's last change, or from before the peer's last flush. The peer's counter must be that of a record, which that of an unfinished resynchronization never is.
3. The entry was unresolved at the start and has not changed since, and the peer has the flush counter of that start, or that of the `Divergence` of an orderly stop. Releases 0.3.0~pre2 and 0.3.0~pre3 wrote that record, and this one does again.

Without a proof, the secondary saves its copy in `unproven-blocks` before it invalidates the block. If it cannot, it stays out of sync.

**Test.** `TestDamagedEntryMatchesOnlyItsLastVersion` tries each combination of zeroed, scrambled and outdated values that leaves one table intact, for an overwrite, a first write and a discard, with three states of the log.
Also `TestPeerIsCurrentIfTheLogHasEveryRecordSinceItsFlush`, `TestPeerHasSavedBlockOnlyIfItsLowestCounterShowsIt`, `TestSecondarySavesAnUnprovenCopyOrKeepsIt`, and the script.
A new store's log has every record, so the script gained `--aged` and `--alone`; the second fails without proof 3. The cases that earlier fixes had dropped from the store's tests are back.

**Cost.** One more write of the state at a primary's stop. A zeroed sector from before the upgrade was repaired on trust, and now needs a proof: see [what remains](two-damaged-tables-destroy-intact-copy.md).

**Rejected.** Staying out of sync whenever a copy is unproven keeps it too, but leaves every other block with one copy, for ever if the block is in free space.

**Leads.** `EDQUOT` failed the store, also when it created `copies.v1`; it now counts as a full file system. A release up to 0.3.0~pre3 can leave outdated copies only after a downgrade, which is not supported.
A refusal now always follows a search, so the repair before `readAndSendRange` has run it outside the range lock, unless the peer could not read that first block.
