# A connection that was half-closed after its successor had opened overwrote a flushed write

Found by a model tester of [the previous fix](half-closed-nbd-connection-overwrites-flushed-write.md), with the same symptom.

**Cause.** That fix looked for half-closed connections only in a handshake.

**Fix.** Each modification is recorded on the half-closed siblings of its connection, whose buffered writes to those ranges then fail. Their other requests are served, so an orderly `nbd_shutdown` gets no error.

**Test.** `TestLateHalfCloseFailsOnlyOverwrittenWrites` in `test/agent`.

**Cost.** One `poll` per sibling and batch, only for a process with several connections. After 4,096 recorded ranges, the half-closed connection submits nothing more.
