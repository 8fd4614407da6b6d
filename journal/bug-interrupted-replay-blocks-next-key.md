# A replay at a failed unit kept its host from getting a new key (one case is open)

A model tester of the recent fixes found it. A unit failed during a replay to a shared image. After the host's next fence, its guests on healthy units hung until that unit returned.

**Cause.** A WRITE names no key, so the next key waits for the replays of the last. One that has reached a failed unit does not end. Since
[the fix for interrupted writes](bug-interrupted-write-takes-effect-twice.md), a failover does not end it either.

**Fix.** An interrupted write fails once its sender has been without a key for 15 s.

**Test.** `TestPendingWriteAtAFailedUnitEndsIfItsSenderGetsNoKey`, and the script `interrupted_replay_blocks_next_key`.

**Open.** With `--unit-only`, the leader survives and the write's commands can still land, so it gets no reply. Release 0.3.0~pre3 stalls too. A first fix replaced
the session after 2 s, and was undone because it [lost data](bug-second-fence-deletes-open-removed-file.md). A WRITE would have to name its key.
