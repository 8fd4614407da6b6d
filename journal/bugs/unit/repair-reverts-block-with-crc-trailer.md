# A repair reverted a block with a CRC trailer

**Found by** a model tester.

**Symptom.** A corrupt block was repaired with a stale secondary's version, on both replicas.

**Cause.** `checkVersion` took an equal CRC-32C as the identity of a version.

**Fix.** Blocks have a [keyed hash](../../decisions/checksums.md). The CRC of an older block counts only together with the peer's history.

**Test.** `TestRepairRejectsAnOutdatedCopyWithTheSameCRC`, `TestCRCOfAnEarlierReleaseNeedsThePeersHistory`, and `repair_reverts_block_with_crc_trailer.py`.

**Cost.** See that decision.
