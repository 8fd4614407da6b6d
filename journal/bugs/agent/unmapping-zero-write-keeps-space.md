# A zeroing that allows holes frees no space (open)

**Found by** a model tester.

**Symptom.** After `qemu-img convert -n` of an empty file onto a full image, all of it is still allocated, and reported as data.

**Cause.** WRITE_ZEROES zeroes the blocks on the unit, and keeps their extents. Only a discard frees them.

**Fix.** None. [Treating it as a discard](../../decisions/current-hypervisors.md#a-zeroing-returns-no-space) made guests depend on the leader, and was undone.

**Test.** The script `unmapping_zero_write_keeps_space`, as an expected failure.
