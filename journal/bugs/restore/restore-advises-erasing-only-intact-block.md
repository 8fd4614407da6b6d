# After a restore, `status` advises erasing the only intact copy of a block

Found by a model tester.

**Symptom.** Healing kept a replaced slot, because the rebuild could not read a block of the primary. After a restore of metadata from before that replacement, `status` advised `disk erase` for the slot, and healing preferred an empty one to it.
The archive alone is enough, for about 10 s after the replacement.

**Cause.** `restoreSlotsOf` records the restore's epoch as the slot's `FirstRetirementEpoch`. `mayHaveLostBlock` then takes the failed copy for an earlier one.

**Fix.** A restore dates the retirement to the first epoch after the restored state. At worst a slot is kept longer.

**Test.** `TestRestoreDatesARetirementFromTheRestoredEpoch`, and the script `restore_advises_erasing_only_intact_block`.
