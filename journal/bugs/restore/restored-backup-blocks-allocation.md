# A restored backup stopped allocation for hours

A model tester of the operator's tools found it in 0.3.0~pre2. After the restore of a backup that was 600 of 1,020 records old, a first write waited in an empty pool.

**Cause.** A backup's age is bounded by the time that leaders have counted, which the backup itself lacks. So it counted as 10 s old, the records since then
exceeded its budget, and nothing was zeroed. A restore makes all free space dirty.

**Fix.** The restore raises that bound to the age at which the used records leave a sixteenth of each ring. The clock still bounds the age of a backup that a leader has recorded, so that one keeps its day.

**Test.** `TestRestoreOfAnOldBackupLeavesAZeroingBudget`. At first it applied the fix itself. It now makes a restore plan, and fails if that omits the step.

**Cost.** A `backup --server` that no leader has recorded has no known age, and is protected for less than a day after such a restore.
