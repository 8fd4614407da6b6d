# An orderly NBD disconnect in an outage failed its last writes

A model tester of the fixes found it.

**Cause.** A half-closed connection was superseded 2 s after its successor's handshake began, also if the delay was the cluster's.
Its last writes were waiting behind its limit of unanswered requests, and must not land after the successor's.

**Fix.** After a half-close the remaining input is finite, and the socket's buffer bounds it. So a sibling's handshake or request makes the connection submit
its modifications and flushes beyond its limits. That needs neither the cluster nor the client, and the handshake waits for it without a timeout.
Reads that do not fit follow afterwards, since a few bytes of input can ask for 32 MiB.

**Test.** `TestHalfClosedConnectionsWritesPrecedeAReconnection` in `test/agent`. It replaces a test that required those writes to be dropped.

**Cost.** Such a read can return a later write that was in flight with it, as NBD allows.

**Rejected.** Running the timeout only while the device has no request would still fail a client that reads its replies late.
