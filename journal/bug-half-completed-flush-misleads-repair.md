# A flush that only the secondary completed misled a repair (partly open)

A model tester of the fixes found both cases. 0.3.0~pre2 has them too.

**Cause.** A secondary drops a flush's regions from its record once it has completed that flush itself, although the primary may not have.

**Fix.** If the restarted primary finds its peer a flush ahead, it refuses a copy that contradicts the checksum in its damaged entry.
[Refusing a copy for a zeroed entry too](bug-power-loss-in-flush-destroys-intact-copy.md) had destroyed saved data, so with a lost `index` sector the write can still appear.

**Open.** With `--promotion`, the former primary lacks that flush and counts as an old disk, so 256 saved blocks are invalidated. No fix was attempted.
The secondary should keep a flush's regions until it learns that the primary has completed it.

**Test.** The script `half_completed_flush_misleads_repair`, and with `--promotion` as an expected failure.

**Cost.** After such a crash, an `index` sector with random content is not repaired.

**Leads of a model reviewer, not reproduced.** An interrupted resynchronization raises the peer's counter, so that peer then counts as ahead too.
A hole has no checksum either, so a fenced host's write into one may still appear.
