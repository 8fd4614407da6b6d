# An orderly NBD disconnect failed earlier writes

Found by a model tester of the agent's fixes. No release had it.

## Symptom

A process with two connections ended one with `nbd_shutdown`. 148 of 1,280 writes that it had sent before got `EIO`.

## Cause

libnbd half-closes the socket after `NBD_CMD_DISC`. The [guard against closed connections](closed-nbd-connection-overwrites-flushed-write.md)
polled for `POLLRDHUP`, and so took a client that still waited for its replies for one that had abandoned them.

## Fix

The guard requires `POLLHUP`, which `close` and QEMU's `shutdown(SHUT_RDWR)` raise.

## Test

`TestHalfClosedConnectionIsServedBesideAnother` in `test/agent`.

## Cost

None.
