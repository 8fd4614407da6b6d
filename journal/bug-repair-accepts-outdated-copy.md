# A repair reverted saved writes after a lost table write

Found by a model tester of the third table. It was a regression of [that fix](bug-stream-reset-destroys-intact-copy.md), and in no release.

**How it showed.** While the secondary was down, the primary's disk dropped a flushed write of `index`, before its upgrade. 64 blocks then read their previous version.

**Cause.** The newer record's segment had been reused. So the search found only the old write, and accepted it although the tag contradicted it.

**Fix.** A value is overruled only if it cannot be of another version: it is zeroed, one bit off, or beyond the log.

**Cost.** A `tags` sector that was scrambled before the upgrade looks like such a lost write. Without a peer in sync, its blocks give `EIO` on both replicas ([still open](bug-offline-upgrade-destroys-intact-copy.md)).
`TestEntryWithoutACopyStillIdentifiesItsLastVersion` no longer has that case.

**Rejected.** Counting the sector's mismatches fails for a lost write of a whole MiB.

**What remains.** A zeroed value can be a real hole, so a discard whose table write was dropped can be undone. The script's `--in-place` variant reverts a page of tmpfs, which looks like a damaged checksum; memory drops no write.

**Test.** `TestContradictingValueIdentifiesNoVersion`.
