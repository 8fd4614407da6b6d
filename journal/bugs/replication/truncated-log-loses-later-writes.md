# A truncated log lost later writes

**Found by** a model tester of the units.

**Symptom.** After the log file lost its end, 86-91 MiB that were first written later became unreadable.

**Cause.** Index entries beyond the end were not counted, but stayed. Once the log had grown they pointed into new segments, and overwriting them
freed segments with live data.

**Fix.** The start points each such entry at a slot of segment 0, and makes that durable before the log grows. The entry keeps its checksum, so a
mirror can still repair the block.

**Test.** `TestWritesAfterATruncationOfTheLogAreKept`.

**Cost.** None.

**Rejected, and what remains.** Counting the entries instead would let one corrupt entry extend the log to 16 TiB.
