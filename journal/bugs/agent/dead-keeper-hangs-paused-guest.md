# A dead keeper left a paused guest's connection unprotected

Found by a model tester of open leads.

## Symptom

`keep-connections` was killed while a guest was paused. After two later restarts of the agent, the guest's disk hung.

## Cause

The agent did not notice the end of the keeper, and gave a new one only new connections.

## Fix

The agent keeps a duplicate of what the keeper should hold, watches its socket, and passes everything to a replacement at once.

## Test

`TestAgentReplacesADeadKeeper` in `test/agent`.

## Cost and rejected options

Two more descriptors in the agent for each stopped device.

The test first failed under load. It counted the sockets of the agent's child, which has all of the agent's until its `exec`, and so killed the agent before the keeper ran.
