# First writes stalled a vhost-user guest's reads in a server outage

Found by a model tester of the agent's fixes. No release had it.

## Symptom

While no server answered, 20 first writes of 4 MiB stopped the guest's read of a committed block.

## Cause

They used up the device's [limit of 64 MiB](guest-reads-stall-neighbors.md), although they were in no unit's queue.

## Fix

Writes no longer count. They reach a unit through the retention log, which `MaxRetainedBytes` already bounds.

## Test

`TestReadPassesLargePendingWrites` in `internal/vhostuser`.

## Cost and what remains

No cost. [Reads that wait for a server](cache-misses-stall-vhost-guest-without-servers.md) were fixed later.
