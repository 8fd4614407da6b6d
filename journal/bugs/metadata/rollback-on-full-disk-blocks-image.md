# Rollback on full disk blocks image (open)

A model tester found it in 0.4.0.

**Trigger.** An image is rolled back to an older snapshot while its unit's disk is full.

**Symptom.** The rollback and all of the image's I/O wait for space.

**Cause.** `finishRollback` needs new map pages, and no layer of the image may be removed until it has finished.

**Test.** The script `rollback_on_full_disk_blocks_image`.
