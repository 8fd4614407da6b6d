# An old disk of a unit that an image had left dropped its overwrites

Found by a model tester.

**Symptom.** The disk was from the moment when the image's layers were being erased there. The image continued from its snapshot, although its own unit was current.

**Cause.** The restore adopted every row of an old table, and took a deleted row on any unit for a deletion everywhere.

**Fix.** The rows of a file that has neither storage nor a handle on that unit stay out of the comparison. The restore logs the `LayerTransfer` that erases them again. Rows from which a row that stays descends are still adopted.

**Cost.** Such an image gets no snapshot until the transfer ends.

**Test.** `TestOldTableSaysNothingAboutAnImageThatHasLeft`, `TestOldDiskLosesTheLayersOfImagesThatHaveLeft`, and the script `old_source_disk_restore_drops_relocated_writes`.
