# Two fences within 100 ms stalled a host for 15 s

Found by a model tester of the fixes. It was a regression, and needed busy shared images or ordinary files on that host.

**Cause.** A pending write waited in the server for its sender's next key, and the client requested none until its replay had ended. The server gave up after 15 s.

**Fix.** From cluster version 6, [a replay names its key](../metadata/interrupted-replay-blocks-next-key.md). It fails as soon as that is revoked, and the next key does not wait for it.
Its repetition needs a regrant, so it cannot replace another host's write.

**Rejected.** Waiting only for a write that was pending before the request arrived. A discard that is fenced between its steps would then be
[repeated whole](../metadata/partly-landed-write-repeats.md) by a client of an earlier release.

**Tests.** `TestPendingReplayNeitherWaitsForNorUsesTheNextKey`, and the script, which depends on a race: it failed in two runs of two before the fix, and in none of three after it.
