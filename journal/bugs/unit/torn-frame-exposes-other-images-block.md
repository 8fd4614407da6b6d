# A torn frame exposed another image's block

**Found by** a model tester.

**Symptom.** After one power loss, a saved block held another image's data, with both engines. Both guests' blocks ended with their own CRC-32C.

**Cause.** All such blocks have one CRC, so recovery took the old content of a reused slot for the data of the torn frame.

**Fix.** Blocks have a [keyed hash](../../decisions/checksums.md). Destaging no longer appends a block with a CRC again.

**Test.** `TestTornFrameIsRejectedAlthoughItsSlotHasTheSameCRC`, and `torn_frame_exposes_other_images_block.py`.

**Cost.** See that decision.
