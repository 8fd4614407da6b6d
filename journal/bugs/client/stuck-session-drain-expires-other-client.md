# A blocked drain made another client lose its lock

Found by a model tester of the leads of earlier reports.

## How it showed

Two clients had a WRITE waiting for a paused unit, and one rebooted. The other's lease ended although its request was running, and a third got its lock.

## Cause

The goroutine that renews the leases of running requests also drained deleted sessions, and waited there for the unit.

## Fix

Each deleted session is drained once, in a goroutine of its own.

## Test

`TestBlockedDrainDelaysNoLeaseRenewal` in `internal/server/nfsd`.

## Cost

None.
