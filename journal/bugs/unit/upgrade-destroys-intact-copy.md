# A killed replica of an earlier release was no source of repairs

**Found by** a model tester of the fixes. A killed replica of 0.3.0~pre2 started with a newer binary, its peer had a damaged `index` sector, and 64 saved blocks gave `EIO`.

**Cause.** A replica without a record of its unflushed blocks vouched for none, and 0.3.0~pre2 keeps no such record.

**Fix.** [That of the stream reset](stream-reset-destroys-intact-copy.md), which needs no record. Its table is built at the first start, not at cluster version 5, because this loss occurs in between.
Earlier releases ignore the file. If the damaged primary still runs an earlier release, the upgraded secondary refuses to invalidate intact data for it. Once upgraded, that primary proves the copy from its record headers.

**Test.** `TestEntryWithoutACopyStillIdentifiesItsLastVersion`, `TestEarlierPrimaryCannotInvalidateAnIntactBlockWithoutAChecksum`, and the script `upgrade_destroys_intact_copy --kill`.

**Cost.** In that second case, the pair stays out of sync, and the damaged blocks give `EIO`, until the primary is upgraded.
