# A half-closed NBD connection overwrote a flushed write

Found by a model tester who reviewed earlier fixes.

**Symptom.** A client abandoned a stalled connection with `shutdown(SHUT_WR)`, or closed it behind a relay that forwards a close that way. It reconnected and saved newer data,
which a buffered write of the old connection then replaced.

**Cause.** [An earlier fix](disconnect-beside-second-connection-fails-writes.md) served a half-closed connection beside every other one, including its successor.

**Fix.** A handshake waits up to 2 s for the attachment's half-closed connections to end. They submit nothing afterwards.
Waiting without a limit would hang a client that no longer reads the old connection.

**Test.** `TestHalfClosedConnectionsWritesPrecedeAReconnection` in `test/agent`, since [a drain replaced the timeout](disconnect-in-outage-fails-writes.md).

**Cost.** A client that half-closes a stalled connection, opens another, and still reads the first can get `EIO` there.
A connection that is half-closed after the other one has opened needed [another fix](late-half-close-overwrites-flushed-write.md).
