# A restore erased a removed logical unit that had a new user

Found by a model tester of the operator's tools.

## Symptom

A third-party unit was removed after a backup, and added to a second cluster. The restore of the first took it over, and zeroed the second cluster's image.

## Cause

The restore compared only the designator, and took over every third-party unit that it could log in to.

## Fix

`unit remove` writes a last record, and each addition has an incarnation. A restore takes over only a logical unit whose log it can read, has the backup's incarnation, and does not end
with a removal. All free space becomes dirty before that record, so if the removal fails, a zeroing record follows it before any file has storage there again.

## Test

`TestRestoreLeavesARemovedThirdPartyUnitToItsNextUser`.

## Cost

The removal of a third-party unit that hangs takes up to 20 s.

## Rejected, and remaining

A unit that does not answer at its removal gets no record. If its next user is no fencefs cluster and leaves the ring intact, only the reservation shows that, which it had to clear.
So a unit without a leader's key needs `--accept-data-loss`, also if its target has only restarted and hides its keys (`TestThirdPartyUnitThatMayHaveAnotherUserIsARisk`).
