# Two agent restarts in an outage hung a vhost-user disk

Found by a model tester of guests.

## Symptom

With the servers down, the agent restarted twice. The disk then hung in a healthy cluster, and the documented pause and resume crashed QEMU.

## Cause

QEMU's reconnection waited in the listener's backlog for the whole outage, where the keeper did not hold it. QEMU 7.2 removes its handlers for good when such a connection closes.

## Fix

The agent accepts vhost-user connections before it has joined, and passes each to the keeper before it waits for anything. The wrong remedy is gone from the documents.

## Test

`TestVhostUserGuestSurvivesTwoRestartsWithoutServers` in `test/agent`.

## Cost and rejected options

No cost. Listening only after the join would not have covered a replay that waits for a unit.
