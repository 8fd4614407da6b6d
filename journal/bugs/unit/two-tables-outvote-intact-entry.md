# Two damaged tables outvote an intact entry (open)

A model tester of the fixes found it with 126 combinations of damage. Release 0.3.0~pre4 has the same cases. No damage to one table gave wrong data.

**Symptom.** Two of `index`, `tags` and `copies.v1` keep an outdated sector, or `copies.v1` misses a first write and another table's sector is zeroed. The blocks read as older data or zeros,
and a resynchronization copies that to the secondary.

**Cause.** Two tables that agree outvote the third, and the repair then rewrites it.

**Why it is open.** It was found after the last fixes, and none was attempted. The same bytes result from damage to the third table alone, which must be repaired.
Only the log or a peer could decide, and it needs a disk that loses a flushed write.

**Test.** The script, as an expected failure.
