# A lost sector of a ring passed as a flipped bit

Found by the model that checked the [decision on older blocks](../../decisions/checksums.md#a-second-reading-of-the-older-blocks), and shown only in a unit test. No release has it.

**Symptom.** A `ring` primary of 0.4.0 saved a change of one bit to a block that ends with its own CRC, without its secondary. Its disk lost the write of that last sector.
After the upgrade, the repair restored the previous version on both replicas, with no error.

**Cause.** A copy with the right CRC counted if it differed from the damaged block in one bit. The ring writes a block over its previous version, so a lost sector can leave exactly that.

**Fix.** The rule no longer applies to a ring. The `log` engine writes each version elsewhere, and tmpfs loses no sector of a saved write.

**Cost.** A ring's block of 0.4.0 with one flipped bit is unproven if a resynchronization reaches it before the pair has been in sync since the upgrade. Between two rings that copies only the blocks that have changed,
so an unchanged one is still repaired, once the pair is in sync.

**Test.** `TestLostSectorOfARingDoesNotPassAsAFlippedBit`. `TestOneFlippedBitIdentifiesACopyWithACRC` now has a store without a record log.
