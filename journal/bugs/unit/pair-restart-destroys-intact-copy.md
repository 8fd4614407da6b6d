# A restart of both replicas destroyed the intact copy

**Found by** a model tester of the fixes.

**Symptom.** The secondary stopped, then the primary. With one zeroed table sector on the primary, their start lost 256 blocks on both.

**Cause.** The first fix of `bugs/unit/damaged-table-sector-destroys-intact-copy.md` kept the record of changed blocks only in memory.

**Fix.** An orderly stop saves that record in the state file, as at most 4,096 ranges, and the next role removes it. After a crash, equal flush
counters prove that nothing was saved in between.

**Test.** `TestDamagedTableOfARestartedPrimaryIsRepaired`.

**Cost.** One more write of the state file at a stop.

**Rejected, and what remains.** Still open: a primary that saved writes alone, crashed, and has a damaged table sector. Nothing then shows whether the
secondary's copy of those blocks is the last version, and it is invalidated. A record that survives a crash needs a synchronous write before each
first change of a region. Accepting the copy unproven could return old data.
