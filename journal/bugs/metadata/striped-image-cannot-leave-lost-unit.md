# A striped image could not leave its lost home unit

Found by a model tester of the operator's tools.

## Symptom

A striped image had no data on its quarantined home unit. It could not be read, and the unit could not be removed.

## Cause

The home moved only off a quarantined unit, and only as a part of `BeginRelocation`. That fails for a striped image, or while a revoked layout waits for the lost unit, and the failure undid the move.

## Fix

`LeaveLostHome` is a command of its own, for any home that is not ready and holds none of the file's data. It releases the revoked layouts that waited only for that unit. `image relocate` and `unit remove` both propose it.

## Test

`TestImagesWithoutDataLeaveALostHomeUnit`, `TestRevokedLayoutDoesNotWaitForTheHomeThatItsFileHasLeft`.

## Cost

One command, from cluster version 3 on.
