# An orderly restart forgot which blocks were unchanged

**Found by** a model tester of the core.

**Symptom.** After 5,120 scattered writes without the secondary, a restart and one zeroed `index` sector lost 48 unchanged blocks on both replicas.

**Cause.** The state file widened the record of changed blocks to 4,096 ranges.

**Fix.** That of `bugs/unit/primary-crash-destroys-intact-copy.md`, whose record is exact. The ranges remain for the in-place engine and for a full disk.

**Test.** `TestScatteredChangesStayExactAcrossARestart`.

**Cost.** None.
