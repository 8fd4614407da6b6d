# A relocation erases a clone whose snapshot an old disk lacked (open)

Found by a model tester.

**Symptom.** A restore with `--old-replica` used a disk from before the snapshot of a clone, and kept the clone intact. A later `image relocate` succeeded, and every inherited range then gave `EIO`, also where the guest had saved writes after the restore. `status` was healthy, and `check` failed.

**Cause.** `dropLayersWithoutRows` keeps the clone's parent layer without a handle on that unit. A relocation takes the units that a clone inherits from the handles of that layer, so it erased the clone's layer on the unit of the template's extents.

**Test.** The script `relocation_after_old_disk_restore_erases_clone`.
