# A corrupt map page blocks the checkpoints of all layers

It was a known issue of 0.4.0, which a model found by reading.

**Symptom.** A page was corrupt, with no copy on a mirror, and the journal had changes for it at a restart. Once the journal was full, every first write after a snapshot failed on that unit.

**Cause.** The first checkpoint applies the recovered records to their blocks, and failed if it could not read one.

**Fix.** It appends that block's records to the journal again, and passes the old ones. Writing an invalid page instead would have destroyed the copy of a secondary that returns later.

**Cost.** A checkpoint every 5 s while the page is corrupt. One still fails if the recovered journal has no space for those records, or if the page becomes corrupt between its first read and that checkpoint.

**Test.** `TestCorruptPageWithRecoveredChangesBlocksNoOtherRegion`.
