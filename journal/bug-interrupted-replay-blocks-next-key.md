# A replay at a failed unit kept its host from getting a new key

A model tester of the recent fixes found it. A unit failed during a replay to a shared image. After the host's next fence, its guests on healthy units hung until that unit returned.

**Cause.** A WRITE names no key, so the next key waits for the replays of the last. One that has reached a failed unit does not end. Since
[the fix for interrupted writes](bug-interrupted-write-takes-effect-twice.md), a failover does not end it either.

**Fix.** After 2 s the client replaces its session. The server starts no request of the old one, and holds the range of one that it has started.

**Test.** `TestBlockedReplayDoesNotDelayTheNextKey`, and the script `interrupted_replay_blocks_next_key`.

**Cost.** The host then opens all its files again, as after an expiry.
