# A half-closed NBD connection failed writes needlessly (partly open)

A model tester of the fixes found it. It was never released.

**Cause.** A write that was itself failed counted as an overwrite, so with two half-closed connections the newest write failed too.

**Fix.** Only submitted writes count.

**Open.** After 4,096 writes of a sibling, all of a half-closed connection's queued requests fail. That bounds the record; merging its ranges was not attempted.

**Test.** The script `half_close_fails_unrelated_writes --mutual`, and without that flag as an expected failure.

**Cost.** None.
