# A restore took an equal CRC for an unchanged copy

**Found by** a model tester.

**Symptom.** Found by reading, and then shown by the test: a restore from the reuse logs, without the record of a relocation's commit, silently mapped the outdated source if the guest had since written only blocks with CRC trailers.

**Cause.** It took a target with the recorded CRC-32C for unchanged, and so the relocation for abandoned.

**Fix.** It also compares the SHA-256 of both copies. A difference that the CRC misses makes the image *uncertain*, which the restore names. The record keeps its CRC, because 0.3.0 must read it. So a guest that changes two parts of one extent such that the CRC of each changes, but not that of the whole, can still mislead the restore of its own image.

**Test.** `TestRestoreNamesACopyThatChangedWithoutItsChecksum`.

**Cost.** The restore reads both copies of such a relocation.
