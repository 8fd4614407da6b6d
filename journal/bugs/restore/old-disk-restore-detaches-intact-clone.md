# An old disk detached a clone from intact data

Found by a model tester.

**Symptom.** The clone read zeros where it inherited from its template's own template on another unit, and `check` failed.

**Cause.** A merged layer that only the old disk listed got the parent that it had there, which was none. Its child took it as the nearest parent, and so lost the ancestors on the other unit.

**Fix.** `adoptParent` merges the ancestors from all tables into one chain, in the order of their ids. It also requests the cleanup of the previous parent's file.

**Cost.** None.

**Test.** `TestMergedLayerOfAnOldTableKeepsTheAncestorsOnOtherUnits`, `TestOldTableDetachesNoCloneWhoseTemplateItHas`, and the script `old_disk_restore_detaches_intact_clone`.
