# A disk that was plugged in again got a yielded attachment

Found by a model tester of lost writes. An agent restarted while a unit rejected writes. When the same process later opened the image again, it took
nothing, and its writes failed. It failed 2 of 8 benchmark runs with agent kills.

## Cause

The replay kept its reference to the File for 2 minutes. So the close did not reach the server, the detach failed, and the agent forgot the
attachment.

## Fix

The replay releases its reference after its first attempt, since [a close now keeps rejected records](../client/rejected-writes-are-dropped.md). `Detach`
waits for a close in progress. If records are still unsaved, it takes effect once they are gone, and the agent keeps its record for a successor.

## Test

`TestRejectedReplayDoesNotKeepItsFileOpen` in `client`. The workload `shared-blocks-agent-kills` then passed 25 runs in a row, with seeds 170001 to 170025.

## Cost

None.
