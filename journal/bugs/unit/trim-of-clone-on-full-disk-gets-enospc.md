# Trim of clone on full disk gets ENOSPC

A model tester found it in 0.4.0.

**Trigger.** A clone's guest discards inherited data while the disk is full.

**Symptom.** The discard gets `ENOSPC`.

**Cause.** Zeroing inherited data needs a map page for each region.

**Fix.** A discard takes its pages from the [spare area](../../decisions/layer-space.md).

**Cost.** A unit with layers takes 16 to 64 MiB more. Each plain write reads one more atomic value. A discard of over 3 to 15 GiB that frees nothing can still exhaust that area.

**Test.** `TestDiscardOnAFullDiskUsesTheSpareAreaWhichWritesThenRefill`, and the script `trim_of_clone_on_full_disk_gets_enospc`.
