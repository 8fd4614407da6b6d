# Large rollback on full disk blocks image (open)

It is what remains of [an earlier bug](rollback-on-full-disk-blocks-image.md), which a model tester found.

**Trigger.** An image is rolled back on a full disk, past snapshots that have added over 3 to 15 GiB of extents, and little has been written since the newest.

**Symptom.** The rollback and all of the image's I/O wait until there is space, or those snapshots are deleted. The error says so.

**Cause.** The new head needs 8 KiB for each 2 MiB of those extents, which exceeds the [spare area](../../decisions/layer-space.md). Zeroing before `BeginRollback` would turn the wait into a refusal.

**Test.** The script `large_rollback_on_full_disk_blocks_image`. With `--delete` it passes.
