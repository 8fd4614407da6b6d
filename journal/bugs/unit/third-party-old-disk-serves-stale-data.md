# A third-party unit on an old or empty disk was served

Found by a model tester of the operator's tools.

## Symptom

The target restarted on a snapshot. A running guest read a deleted image's data, and `status` was healthy.

## Cause

A third-party unit has no flush counter, and nothing replaced it.

## Fix

After each login the leader requires the newest record and zeroing batch that the metadata counts. That misses a rollback of plain writes, so it also
writes a stamp every second, flushes it, logs it (`RecordUnitStamp`) and requires it. A host could log in before the leader had noticed the restart,
so the GETDEVICEINFO that follows its login is answered only after a command on the leader's verified session.

## Test

`TestThirdPartyUnitWaitsForItsCurrentDisk`, `TestOnlyACurrentLogIsAccepted`.

## Cost

Per third-party unit and second: five small queries, one sector written, one flush and one Raft entry. Stamps begin at cluster version 3.

## Rejected, and remaining

A block of its own for the stamp: existing units have none to spare, so it lies in the reuse log's next slot. A rollback to a state after the
latest stamp is not detected: that is the last second, a zeroing batch, or a time without a leader.
