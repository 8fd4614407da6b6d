# A relocation erases a clone whose snapshot an old disk lacked

Found by a model tester.

**Symptom.** A restore with `--old-replica` used a disk from before the snapshot of a clone, and kept the clone intact. A later `image relocate` succeeded, and every inherited range then gave `EIO`, also where the guest had saved writes after the restore. `status` was healthy, and `check` failed.

**Cause.** `dropLayersWithoutRows` keeps the clone's parent layer without a handle on that unit. A relocation takes the units that a clone inherits from the handles of that layer, so it erased the clone's layer on the unit of the template's extents.

**Fix.** From cluster version 8, `listParentUnits` adds each unit of the clone's head on which the parent sees an extent, or on which an ancestor has a handle. Relocations, their abandonment, flattening and drains use it.

**Cost.** Each batch scans the parent's extents if the clone has a layer on a unit where the parent has none, and a template has storage there.

**Test.** `TestCloneKeepsTheUnitOnWhichItsParentHasNoHandle`, and the script `relocation_after_old_disk_restore_erases_clone`.
