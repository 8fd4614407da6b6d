# First writes stalled a vhost-user guest's reads in a server outage

Found by a model tester of the agent's fixes. No release had it.

## Symptom

While no server answered, 20 first writes of 4 MiB stopped the guest's read of a committed block.

## Cause

They used up the device's [limit of 64 MiB](bug-guest-reads-stall-neighbors.md), although they were in no unit's queue.

## Fix

Writes no longer count. They reach a unit through the retention log, which `MaxRetainedBytes` already bounds.

## Test

`TestReadPassesLargePendingWrites` in `internal/vhostuser`.

## Cost and what remains

No cost. Reads that wait for a server still count, and so do the writes of a guest with huge pages, so 64 MiB of those still stop the device during an outage.
Without the limit, those reads would all reach the unit at once after the answer, and the copies of those writes would have no bound.
