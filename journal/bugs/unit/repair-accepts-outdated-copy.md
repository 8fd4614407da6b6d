# A repair reverted saved writes after a lost table write

Found by a model tester of the third table. It was a regression of [that fix](stream-reset-destroys-intact-copy.md), and in no release.

**How it showed.** While the secondary was down, the primary's disk dropped a flushed write of `index`, before its upgrade. 64 blocks then read their previous version.

**Cause.** The newer record's segment had been reused. So the search found only the old write, and accepted it although the tag contradicted it.

**Fix.** A value that may be of another version is overruled only with [a proof that the peer is current](offline-upgrade-destroys-intact-copy.md).

The in-place engine took a reverted page of data for a damaged checksum (`--in-place`). Its entry holds the checksum twice, so it now accepts its own data only if the halves differ or one byte fills them.

**Cost.** An in-place entry that was replaced by another block's needs a mirror in sync. The data stays in the primary's file.

**Rejected.** Counting the sector's mismatches fails for a lost write of a whole MiB.

**What remains.** A reverted page of in-place checksums, or of data after a discard, has the same bytes as corrupt data, or a zeroed entry. Memory drops no write, so only an edit of the files causes it.

**Test.** `TestContradictingValueIdentifiesNoVersion`, `TestRevertedDataPageIdentifiesNoVersion`. The model tester's script was not kept.
