# A lock conflict expired a host that held no lock

Found by a model tester of the clients.

## How it showed

Two live clients contended for a lock. A third, paused for 12 s with the file open, was fenced and lost an unsynced write in another file.

## Cause

A denied request expired every lapsed client that had the file open.

## Fix

Only the owner of the denying lock is affected. A share conflict had the same mistake, and now affects only the opens that conflict.

## Test

`TestLockConflictRevokesOnlyTheLapsedOwnersStateOfThatFile` in `internal/server/nfsd`.

## Cost

None.
