# A cancelled Remove deleted a later file

Found by a model tester of the connectors. A Remove timed out in a server outage. The same client then created the name, and the Remove deleted it.

## Cause

A cancelled request is retransmitted in the background, and nothing ordered later calls behind it.

## Fix

Every call that takes a path first waits for the answers to the cancelled changes of the namespace.

## Test

`TestCancelledRemovePrecedesLaterCalls` in `client`.

## Cost

None unless a change has been cancelled.
