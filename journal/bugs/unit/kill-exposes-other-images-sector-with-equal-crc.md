# A kill exposed another image's sector

**Found by** a model tester.

**Symptom.** After SIGKILL of a `log` unit on tmpfs, a saved sector held another image's data.

**Cause.** The process died between a record's header and its data, and `isRecordTorn` accepted the slot's old content, which had the same CRC-32C. The block number in the checksum cancels out.

**Fix.** Blocks have a [keyed hash](../../decisions/checksums.md).

**Test.** `TestChecksumTellsVersionsWithEqualCRCApart`, and `kill_exposes_other_images_sector_with_equal_crc.py`. That script needs about 20,000 random pauses to hit the window, so CI does not run it.

**Cost.** See that decision.

The script is in no list of `test/reproductions`. It must pause the unit between two stores to memory: with the fix, one run did so and passed, and another gave up after 54,700 pauses.
