# A restored `backup --server` could expire

Found by a model tester of the fixes.

## Symptom

After its restore, 150 s of a guest's trims made such a backup unusable.

## Cause

The leader records it after the download, so the file lacks its own row.

## Fix

From cluster version 3 on, the restore adds that row.

## Test

`TestRestoreProtectsAnUnrecordedBackup`.

## Cost

The reuse logs are rate-limited after such a restore, as after any other.

## Rejected, and remaining

From reading: a backup without a leader that `recover --apply` follows is still not recorded.
