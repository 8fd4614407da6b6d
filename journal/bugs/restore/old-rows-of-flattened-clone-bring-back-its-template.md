# The old rows of a flattened clone brought back the layers of its template

A remainder of [that bug](old-table-puts-flattened-clone-under-its-template.md), found by random operations on 14 templates at a time.

**Symptom.** A clone was flattened and stayed on its unit. Its template left, and got a snapshot. After a restore with that unit's old disk, `check` failed: the snapshot lacked a handle that its parent had.
The suspected loss of the template's overwrites did not occur in 112 such templates, half of which were then relocated again.

**Cause.** The clone had storage on the unit, so its old rows were adopted, and with them their ancestors.

**Fix.** Those rows are stale too, if the clone has no layer on another unit. It then reads its extents as a plain image, and its later snapshots are deleted and named as before.

**Cost.** If the clone had a snapshot at the time of the old disk, it lacks its overwrites since that snapshot. The restore names it.

**What stays open.** A flattened clone with snapshots on several units keeps its rows. The erasure of stale rows takes all of a file's handles on a unit, and that clone needs a new one there.

**Test.** `TestOldTableSaysNothingAboutAFlattenedCloneThatHasStayed`.
