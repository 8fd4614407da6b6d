# One damaged sector of the copies made holes unreadable again (partly open)

Found by a model tester of the units. It was a regression of [the proofs](offline-upgrade-destroys-intact-copy.md), and in no release.

**How it showed.** After an inverted byte or an outdated sector in `copies.v1`, discarded blocks gave `EIO` on both replicas, although the secondary had the same holes. The log had to be aged.

**Cause.** A hole was 0 in `index` and `tags`, as after [two zeroed sectors](repair-returns-deleted-images-data.md), so those two never outvoted a copy.

**Fix.** A copy without a slot, or beyond the log, describes no version: the hole is restored without any peer.

**Test.** The script, and `TestHoleSurvivesADamagedCopy` on a log that has lost a record.

**What failed.** A deallocation stored a nonzero marker in `index`, and a peer's zeros then needed no proof. That [returned zeros for a saved write](../metadata/marked-hole-hides-saved-write.md), so it was undone before any release.

**What remains.** An outdated sector of `copies.v1` gives `EIO` on discarded blocks once the log has lost a later record (`--lost-write`, expected failures). Release 0.3.0~pre4 took the secondary's zeros on trust.
The bytes equal those of a write that `index` and `tags` both lost. No data is lost, and an overwrite or a discard repairs the block.
