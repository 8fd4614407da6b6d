# After a backup, a large discard waits for a stopped unit

Found by a model tester of the server's and the restore's fixes. Open.

## How it showed

With a backup of the last day, a large discard and the next flush waited until the unit returned. The previous release completes them at once.

## Cause

[The fix for the last discard](bug-restore-undoes-last-discard.md) zeroes the blocks on the unit before it frees them.

## Fix

None: it is a cost of that fix, and the fault model promises progress only with the file's units. A stopped unit takes no reuse record either,
so without the wait a restore would undo every discard of the outage.

## Test

The script `backup_blocks_discard --stopped`, an expected failure.
