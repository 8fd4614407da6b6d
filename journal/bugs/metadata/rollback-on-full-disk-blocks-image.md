# Rollback on full disk blocks image

A model tester found it in 0.4.0.

**Trigger.** An image is rolled back to an older snapshot while its unit's disk is full.

**Symptom.** The rollback and all of the image's I/O wait for space.

**Cause.** `finishRollback` needs new map pages, and no layer of the image may be removed until it has finished.

**Fix.** The pages come from the [spare area](../../decisions/layer-space.md). From cluster version 8, the plain extents are freed first, and layers after the target can be removed during the rollback. Extents that no layer sees then need no zeroing.

**Cost.** One more entry for each 256 MiB that a rollback zeroes.

**Test.** `TestRollbackFreesSpaceBeforeItsZeroing`, and the script `rollback_on_full_disk_blocks_image`.
