# An old disk put a flattened clone under its former template again

A remainder of [that bug](old-source-disk-restore-drops-relocated-writes.md), which a model tester found.

**Symptom.** A clone with a snapshot was flattened, its template left the unit, and the clone moved back. After a restore with that unit's old disk, `check` failed.

**Cause.** The clone had handles there again, so its old rows were adopted, and with them their ancestors. Its snapshot then lacked a handle on the template's new unit.

**Fix.** A flattened clone that has no storage left on the old disk gives up its handles there. Its rows and their ancestors are then erased like those of any image that has left.

**Cost.** None.

**Test.** `TestOldTableSaysNothingAboutAFlattenedCloneThatHasReturned`.
