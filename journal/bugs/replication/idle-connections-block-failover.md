# Connections without credentials blocked a failover

A model tester of the project's records found it. With 1,024 silent connections to a unit's control port, a new leader could not reach the unit. As
many HTTP requests with an unsent body disabled `/metrics` for good.

**Cause.** A listener counted every accepted connection, closed the new one at its limit, and had no timeout for a request's body.

**Fix.** Ported from 4f7b2f8, without its path probes. Every listener yields a connection only after its first byte, and closes the oldest silent one
beyond 2,048. At its limit an HTTP server closes its least advanced connection, and a request has 30 s to arrive.

**Tests.** `TestSilentConnectionsAreNeverAcceptedAndAreBounded` and `TestUnfinishedRequestsLockNobodyOut`.
`TestConnectionLimiterClosesTheLeastAdvancedConnection` replaces a test that expected the new connection to be closed.

**Cost.** One goroutine and one system call per connection.

**What failed.** The ported order closed a new connection before it could send its request, when all others had unfinished bodies. Its test
failed on a busy machine for that reason. A state now counts against a connection only after 2 s.
