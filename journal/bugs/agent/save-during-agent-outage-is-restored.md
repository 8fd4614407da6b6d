# A save with a gap in its ring was restored

Found by a model tester of guests.

## Symptom

A guest was saved while its agent was dead, after a write had overtaken a read. The restore beside the paused source was accepted, and its disk hung.

## Cause

The next agent drained the source's rings, and vouched for them as they were then, not as they were saved.

## Fix

A reconnection with the dirty log already on shows that a save or migration began without this agent. Unless the rings were ordered before, it vouches for nothing until the guest has run.
The fingerprint of the rings is a second check.

## Test

`TestVhostUserSaveWithoutAnAgentIsRefusedBesideItsSource` in `test/agent`.

## Cost and rejected options

No cost. Distrusting every reconnection until the next request would have kept idle guests from migrating.
