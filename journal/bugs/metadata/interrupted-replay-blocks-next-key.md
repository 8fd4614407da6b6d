# A replay at a failed unit kept its host from getting a new key

A model tester of the recent fixes found it. A unit failed during a replay to a shared image. After the host's next fence, its guests on healthy units hung until that unit returned.

**Cause.** A WRITE names no key, so the next key waits for the replays of the last. One that has reached a failed unit does not end. Since
[the fix for interrupted writes](../client/interrupted-write-takes-effect-twice.md), a failover does not end it either.

**Fix.** An interrupted write fails once its sender has been without a key for 15 s.

**Test.** `TestPendingWriteAtAFailedUnitEndsIfItsSenderGetsNoKey`, and the script `interrupted_replay_blocks_next_key`.

## If the leader survives

With `--unit-only`, the write's commands can still land, so it gets no reply. A first fix replaced the session after 2 s, and was undone
because it [lost data](../kernel/second-fence-deletes-open-removed-file.md).

**Fix.** From cluster version 6, a TEST_STATEID before the replay names its key, and the state machine refuses each of its accesses once the client no longer has that key.
The client therefore requests the next key at once. An attempt that has passed the check holds its range until its I/O is settled, so it precedes every other writer and the next regrant.

**Tests.** `TestReplayAtAFailedUnitDoesNotDelayTheNextKey`, and `TestProgram` in `internal/server/companiond`.

**Cost.** One call for the cluster version before the first replay of each key. Before version 6, the next key still waits.
