# A closed handle's rejected write blocked trims

Found by a model tester of the fixes. On a shared file, every trim by another handle of that host failed with ENOSPC, so the host could neither free
space nor replace the write.

## Cause

A File that was not yet a writer had to save the log first, and rejected records now [outlast their File](rejected-writes-are-dropped.md). A
zeroing also never replaced a record of an ordinary file, since that might extend the size.

## Fix

Any File of an ordinary file sends its mutations through the server at once. A zeroing below the committed size replaces the records that it covers.

## Test

`TestAnotherFileDiscardsBesideRejectedWrites` in `client`.

## Cost

None.
