# A relocation ignores the space of layers

A model tester suspected it in 0.4.0.

**Symptom.** `image relocate` and `image flatten` began although the image did not fit. They filled the destination, and stopped halfway. A drain kept choosing the unit that had the first extents, even if that had no space for the overwrites.

**Cause.** The check counted only the image's own extents. The overwrites in the pool and the inherited extents were missing, and `image flatten` without `--to` had no check.

**Fix.** Before the first batch, the leader measures the image's layers, and refuses unless all of that fits. From cluster version 8, a drain prefers a unit that is less than 15/16 full for an image with snapshots.

**Cost.** If the sources' whole pools would not fit, the first batch reads their layer tables. The overwrites of the last 10 s can be missing. A clone that is not flattened is checked without its overwrites, since some of those stay.

**Test.** `TestRelocationAndFlatteningCountOverwritesAndInheritedExtents` in `test/cluster`, and `TestDrainTakesAnImageWithSnapshotsToAUnitWithHeadroom`.
