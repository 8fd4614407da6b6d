# A crash left an upgraded ring without the hint for a table page

Found by the model that added the hint, which listed it as a known issue.

**Symptom.** A `ring` store of 0.4.0 lost power soon after it had swept a region's first overwrites since the upgrade. When both copies of that table page were lost later, without a mirror in sync, its 1 MiB gave `EIO`.

**Cause.** Neither the header nor the sets of `keyed-blocks` were synced. A sync alone would not have been enough, for two reasons:

- A set was written before its page, so after a kill it could be newer than the directory's record, which verifies the rebuild.
- A repeated sweep took a change whose checksum the page already had for a relocation, and left it out.

**Fix.** A sweep writes and syncs the sets after the directory, and before its changes may leave the log. Between those two moments the log has the checksums, so the rebuild needs no hint.
The test for relocations is gone: only a block with a keyed checksum is appended again. The start that creates the file syncs its header.

**Cost.** Only on a store of 0.4.0: one more sync for each sweep, and three system calls less for each swept page. The path of a write is unchanged.

**Test.** `TestUpgradedStoreRebuildsAPageAfterAnyCrash`.
