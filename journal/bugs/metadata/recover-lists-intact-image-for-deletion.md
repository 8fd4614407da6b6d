# An image waited for a lost unit that had none of its blocks

Found by a model tester.

**Symptom.** Its reads hung, `recover` listed it for deletion, and `unit remove` was refused.

**Cause.** Each head passes its handles on, and `listStorageUnits` counted every handle as storage, also after the last extent on that unit was freed.

**Fix.** From cluster version 8, a handle counts only while the image or one of its templates has storage on that unit. Snapshots, clones, rollbacks and relocations still need the unit, and a drain still takes the handle away. `unit remove` drops it.
Erasing the rows in the cleanup was rejected: a template and its clones would have to leave together, and a unit that is lost first would still block the image.

**Cost.** An image gets no new snapshot while such a unit is down and not removed.

**Test.** `TestLostUnitWithOnlyUnusedHandlesBlocksOnlyChangesOfLayers`, and the script `recover_lists_intact_image_for_deletion`.
