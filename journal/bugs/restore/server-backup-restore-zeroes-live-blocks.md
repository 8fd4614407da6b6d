# The restore of a server's state zeroed blocks that were never freed

Found by a model tester of the operator's tools.

## Symptom

After an eighth of a reuse log was used, `backup --server` and its restore gave zeros for a flushed image, with no flag.

## Cause

An open record stood for any later zeroing of its ranges, and nothing said whether one had happened. `backup` closes the open records first, but a server without a
leader cannot. Its state maps blocks that were zeroed under such a record and then allocated, and the restore took them for reused.

## Fix

From cluster version 3 on, each batch rewrites the open record and gives its ranges the batch's number. The state counts the batches, so a restore applies exactly the later ones.
The slot before the record is a spare that is written first, so a torn rewrite loses nothing. A leader opens no record before version 3. For a saved state of version 2 the
evidence does not exist: the restore names the images and needs `--accept-data-loss`.

## Test

`TestRestoreOfAServerKeepsBlocksThatAnOpenRecordNames`, `TestOpenRecordGivesOnlyLaterBatchesAndSurvivesATornRewrite`, `TestRestoreNamesBlocksThatOnlyAnUndatedRecordHas`.

## Cost

Two more flushes per batch while a record is open. One open record of 200 ranges replaces 16 of 253, so a guest that cycles through more ranges of a full unit meets the rate limit sooner.

## Rejected, and remaining

Closing the record when one of its blocks is allocated would cost a record per cycle of a guest, which is what open records avoid. A flag alone would still have zeroed intact blocks.
