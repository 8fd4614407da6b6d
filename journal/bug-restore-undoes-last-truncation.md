# A restore undoes the truncations of the last second

Found by a model tester of the server's and the restore's fixes. Open; the previous release has it too.

## How it showed

After a backup, an image was shrunk and grown again, and read as zeros. All servers were lost within a second. The restored image showed its earlier data there.

## Cause

Only the reuse log shows a truncation to a restore, and its record follows in a later, rate-limited batch. By the code, SETATTR of the size has the same gap as `image resize`.

## Fix

None. Zeroing before freeing, as a discard does, was rejected without an attempt: a truncation must take effect before any byte is destroyed, or a failover
leaves zeros in a file of the old size. Still to try: delay the reply, and any growth of the file, until the reuse log has the record.

## Test

The script `restore_undoes_last_truncation`, an expected failure.
