# A revoked vhost-user guest with an unsynced write hung

Found by a model tester of the fixes. An agent crashed, another host took the image, and the agent returned. The guest hung instead of getting I/O
errors, and its QEMU crashed at the next resume.

## Cause

Dropped writes now [make a resumption fail](../client/deleted-retention-file-loses-writes.md) with `ErrDataLost`, which the agent did not count as
permanent, so it refused the connection.

## Fix

The agent serves a failed disk for that error too.

## Test

`TestLostWritesAreAPermanentFailureToResume` in `internal/agent`.

## Cost

None.
