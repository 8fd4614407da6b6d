# An old guest read a stale hole after its image had left its home

Found by a model tester of the fixes.

## Symptom

A host and a home unit were partitioned together. After `image relocate`, the old guest read zeros where its successor had written.

## Cause

`LeaveLostHome` released a revoked layout without the old home, where a client checks its key for reads of holes.

## Fix

`image relocate` is refused until that unit has confirmed the fence. Only `unit remove` ends the wait.

## Test

`TestRevokedLayoutDoesNotWaitForTheHomeThatItsFileHasLeft`.

## Cost

Such an image is unavailable until its home returns or is removed.

## Rejected, and remaining

A unit that is removed while it still runs behind a partition fences nobody.
