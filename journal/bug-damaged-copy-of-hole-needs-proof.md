# One damaged sector of the copies made holes unreadable again (partly open)

Found by a model tester of the units. It was a regression of [the proofs](bug-offline-upgrade-destroys-intact-copy.md), and in no release.

**How it showed.** After an inverted byte or an outdated sector in `copies.v1`, discarded blocks gave `EIO` on both replicas, although the secondary had the same holes. The log had to be aged.

**Cause.** A hole was 0 in `index` and `tags`, as after [two zeroed sectors](bug-repair-returns-deleted-images-data.md), so those two never outvoted a copy.

**Fix.** A copy without a slot, or beyond the log, describes no version: the hole is restored without any peer.
A deallocation now stores a nonzero marker in `index`, which no zeroed sector has. With the marker and a hole's tag, a peer's zeros need no proof, unless the log shows that they are outdated.

**Test.** The script with each flag, `TestHoleSurvivesADamagedCopy` and `TestDamagedEntryMatchesOnlyItsLastVersion`, both on a log that has lost a record.

**Cost.** The marker is a new value in `index`. Earlier data is read as before.
If `index` loses the write that followed a discard, `tags` loses it too or is zeroed, and the secondary missed it, the block reads as zeros where it gave `EIO`.

**What remains.** An outdated sector of `copies.v1` still gives `EIO` on discarded blocks if no secondary has the discard (`--missed-discard --lost-write`, an expected failure), as in 0.3.0~pre4.
So does one that was outdated before the upgrade, once the log has lost a later record: its holes have no marker. No data is lost, and an overwrite or a discard repairs the block.

**Rejected.** Letting the marker outvote every copy closes the first case. But a write that `index` and `tags` both lost leaves the same bytes, and would then read as zeros even beside a mirror in sync, which now repairs it.
