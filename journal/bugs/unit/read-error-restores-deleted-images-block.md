# A read error restored a deleted image's block

**Found by** a model tester.

**Symptom.** A read error of 2 s during a catch-up replaced a block with the secondary's copy from a deleted image.

**Cause.** A read error starts a repair, which took an equal CRC-32C as the identity of a version.

**Fix.** Blocks have a [keyed hash](../../decisions/checksums.md).

**Test.** `TestChecksumTellsVersionsWithEqualCRCApart`, and `read_error_restores_deleted_images_block.py`.

**Cost.** See that decision.
