# An orderly NBD disconnect in an outage fails its last writes (open)

A model tester of the fixes found it.

**Cause.** A half-closed connection is superseded 2 s after its successor's handshake began, also if the delay is the cluster's. That rule is new in 0.3.0~pre3, and keeps its writes from replacing flushed ones, which is worse.

**Why it stays.** No fix was attempted. The timeout should run only while the old connection has no request in the device.

**Test.** The script `disconnect_in_outage_fails_writes`, as an expected failure.
