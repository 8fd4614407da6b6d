# An agent restart ran a deferred replay, which revoked a live tool

Found by a model tester of the fixes. An ended guest's replay waited for a tool on the same host. After a restart of the agent it ran, and the tool
could not reconnect.

## Cause

Only a candidate that a client had open deferred the replay. The restart detached the tool, and its next open queued behind the replay.

## Fix

The server asks the host of each detached candidate, and defers the replay unless that host has expired or says that the user has ended.

## Test

`TestReplayAfterARestartRevokesNoDetachedTool` in `client`.

## Cost

One query per detached candidate and attempt. A tool whose agent stayed down for `idle_fence_timeout` was [still revoked](agent-outage-lets-replay-revoke-remote-tool.md).
