# A restore showed older data in discarded blocks

Found by a model tester of the operator's tools.

## Symptom

A unit was drained and at once removed. The guest overwrote and discarded its blocks. The restore showed the data from before the drain, and named no image.

## Cause

A removed unit is never zeroed, and the restore fell back to an intact source wherever the target had been zeroed.

## Fix

Where a move has a commit record, its source is never used, and a zeroed target becomes a hole. From cluster version 3 on, a later leader writes a missing commit record.

## Test

`TestRestoreDoesNotReturnToTheSourceOfDiscardedBlocks`.

## Cost

None.

## Rejected, and remaining

The log records a zeroing, which follows the discard by about a second. Blocks that were discarded in the last second before the servers' loss keep the image's own last data.
Closing that would make each discard wait for a record, and so for the rate limit that protects backups.
