# Discard after snapshot fails on full disk (open)

A model tester found it in 0.4.0.

**Trigger.** A guest discards extents of a snapshot while the disk is full.

**Symptom.** The whole discard gets `ENOSPC`.

**Cause.** `zeroKeptBlocks` precedes the free, and needs map pages, for which there is no reserve.

**Test.** The script `discard_after_snapshot_fails_on_full_disk`.
