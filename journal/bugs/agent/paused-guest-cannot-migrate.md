# A guest that was paused in an agent outage could not migrate

Found by a model tester of open leads.

## Symptom

The destination exited with `Failed to load vhost-user-blk:virtio`, and a save could not be restored.

## Cause

QEMU starts the rings of a paused guest at a reconnection, and never stops them for a migration. It migrates the indices of that start, which the agent's completions had passed.

## Fix

If rings start with unfinished requests, and 2 s later the guest has neither consumed a completion nor made a request, the agent closes the connection. QEMU reconnects and reads the
indices again. A destination's open waits for that. Rings that have had no request since before the dirty log began count as stopped, so the save can be restored.

## Test

`TestVhostUserGuestPausedWithARequestMigratesAndIsRestored` in `test/agent`.

## Cost and rejected options

A running guest without event indices that goes idle just then waits for one more reconnection. A save that starts in those seconds is still refused at its restore.
Holding the completions back is impossible, because a guest that waits for its only request looks like a paused one.
