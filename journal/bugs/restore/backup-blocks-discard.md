# After a backup, a large discard waits for a stopped unit (open)

Found by a model tester of the server's and the restore's fixes. Open.

## How it showed

After a backup, a large discard and the next flush waited until the unit returned. Release 0.3.0~pre2 completes them at once.
[A cluster without a backup](old-server-disk-undoes-discard.md) waits too, so the script's `--control` also shows it.

## Cause

A discard or truncation [is answered once its unit has a record of it](restore-undoes-last-truncation.md).

## Fix

None is possible without a wrong answer. The script has one unit. If the flush completed while that is stopped, and the servers were then lost,
the backup and the unit's disk would be the same bytes as without the discard. The restore must keep the data in that case, so it would undo a saved discard.
Answering the discard and delaying only the flush would pass the script, but the guest would stall all the same, and the flush would need a server.
A write or a small discard waits for its unit too.

The wait now follows the free and holds no range. So the unit can be removed without deleting the image, which ends the wait.

## Test

The script `backup_blocks_discard --stopped`, an expected failure.
