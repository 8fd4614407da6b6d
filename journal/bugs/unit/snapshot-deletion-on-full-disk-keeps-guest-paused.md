# Snapshot deletion on full disk keeps guest paused

A model tester found it in 0.4.0.

**Trigger.** An image's last snapshot is deleted while the disk is full.

**Symptom.** The cleanup needs 0.4% of the image's size. Until then overwrites get `ENOSPC`, and the image cannot move.

**Cause.** `pointHome` allocates a map page and a directory for each region of the image, also where the layer has no page.

**Fix.** From cluster version 8, the cleanup copies only changed blocks, and [makes extents plain step by step](../../decisions/layer-space.md).

**Cost.** A recall of that range for each step of up to 4 GiB or 1 s, instead of 8 KiB of writes for each 2 MiB.

**Test.** `TestDeletingTheLastSnapshotAddsNoPage`, and the script `snapshot_deletion_on_full_disk_keeps_guest_paused`.
