# Two damaged tables outvote an intact entry (open)

A model tester of the fixes found it with 126 combinations of damage. Release 0.3.0~pre4 has the same cases. No damage to one table gave wrong data.

**Symptom.** Two of `index`, `tags` and `copies.v1` keep an outdated sector, or `copies.v1` misses a first write and another table's sector is zeroed. The blocks read as older data or zeros,
and a resynchronization copies that to the secondary.

**Cause.** Two tables that agree outvote the third, and the repair then rewrites it.

**Why it is open.** The tables have the same bytes after one of them alone has lost a write, which must be repaired.
One fix was tried: an entry whose `index` and `copies.v1` name different slots of the log counts as unresolved. One outdated table then gave `EIO` without a mirror, and `TestDamagedSectorOfEachTableInTurnLosesNothing` failed.

That is no proof. The headers could order two writes that both remain in the log, though not a discard or a block that the cleaner has moved. A start would then have to search the log before it repairs any table, which was not built.

**Test.** The script, as an expected failure.
