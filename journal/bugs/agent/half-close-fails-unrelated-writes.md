# A half-closed NBD connection failed writes needlessly

A model tester of the fixes found it. It was never released.

**Cause.** A write that was itself failed counted as an overwrite, so with two half-closed connections the newest write failed too.

**Fix.** Only submitted writes count.

**Second cause.** After 4,096 writes of a sibling, all of a half-closed connection's queued requests failed, to bound the record of overwrites.
Now the sibling's first request [drains that connection](disconnect-in-outage-fails-writes.md), and nothing is recorded afterwards. Merging the ranges would only have moved the bound.

**Test.** The script `half_close_fails_unrelated_writes`, also with `--mutual`.

**Cost.** None.
