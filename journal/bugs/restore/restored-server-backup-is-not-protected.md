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

## A backup without a leader

No leader recorded such a backup, so it could expire if the cluster continued. The server that serves it now keeps a marker file until a leader has recorded it
(`TestBackupWithoutALeaderIsProtectedByTheNext`). Recording a backup at every election was rejected, because it would pace clusters that have none.
