# A restore said that a deleted template kept its writes, and reverted it

Found by a model tester.

**Symptom.** With `--discard-later-changes`, the image returned with the data of the snapshot that its clone had kept.

**Cause.** `hasLostOverwrites` noticed a lost head only if the unit had no layer of the image left.

**Fix.** An image is named as reverted if its newest layer on a unit precedes its head, or is the parent of a clone and so was frozen.

**Cost.** None. The deletion has freed the overwrites, so no restore can return them.

**Test.** `TestRestoreNamesADeletedTemplateAsReverted`, and the script `backup_restore_reverts_deleted_template_silently`.
