# Below cluster version 8, a relocation still erased a clone whose snapshot an old disk lacked

A remainder of [that bug](relocation-after-old-disk-restore-erases-clone.md), which a model tester found.

**Symptom.** The clone's inherited ranges gave `EIO` for good.

**Cause.** The fix changes a command's effect, so it starts at version 8.

**Fix.** Below it, the leader refuses to relocate, flatten or drain such a clone.

**Cost.** That clone stays until the upgrade has finished.

**Test.** `TestCloneWhoseParentHasNoHandleMovesOnlyFromVersion8`.
