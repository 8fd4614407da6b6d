# Discard after snapshot fails on full disk

A model tester found it in 0.4.0.

**Trigger.** A guest discards extents of a snapshot while the disk is full.

**Symptom.** The whole discard gets `ENOSPC`.

**Cause.** `zeroKeptBlocks` precedes the free, and needs map pages, for which there is no reserve.

**Fix.** A discard takes its pages from the [spare area](../../decisions/layer-space.md).

**Cost.** A unit with layers takes 16 to 64 MiB more. Each plain write reads one more atomic value. A discard of over 3 to 15 GiB that frees nothing can still exhaust that area.

**Test.** `TestDiscardOnAFullDiskUsesTheSpareAreaWhichWritesThenRefill`, and the script `discard_after_snapshot_fails_on_full_disk`.
