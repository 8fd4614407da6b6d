# A restore loses later images and extents without a flag (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** Flushed writes to an image or an extent that is newer than the backup are gone after a restore that needed no flag. The restore names their unit.

**Cause.** Only the lost metadata maps those blocks to a file and an offset.

**Why it is open.** [An earlier fix](restore-omits-later-data.md) made the restore report the loss, and explains why it neither keeps the data nor requires a flag. No further fix was attempted.

**Test.** The script `restore_loses_later_images`, as an expected failure.
