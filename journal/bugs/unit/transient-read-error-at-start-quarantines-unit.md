# A read error at the start quarantined a unit

**Found by** a model tester of the fixes.

**Symptom.** After 2 s of read errors at its start, the only in-sync replica stayed quarantined until a restart.

**Cause.** Since `bugs/unit/corrupt-record-header-disables-unit.md`, such a replica starts instead of exiting, so its service manager no longer repeated the
recovery.

**Fix.** The process repeats the recovery itself, at intervals of 1 to 16 s.

**Test.** `TestOnlyReplicaInSyncServesOnceItsLogIsReadable`.

**Cost.** None.
