# A restore undid the truncations of the last second

Found by a model tester of the server's and the restore's fixes.

## How it showed

After a backup, an image was shrunk and grown again, and read as zeros. All servers were lost within a second. The restored image showed its earlier data there.
So did [a discard](restore-undoes-last-discard.md) that took over a second, had no backup of the last day, or met a full thin target.

## Cause

Only the reuse log shows a free to a restore, and its record followed in a later, rate-limited zeroing batch.

## Fix

The invariant: no discard or change of size is answered while a restore would map data that the file has freed.

From cluster version 5 on, the command that frees committed blocks also queues them in the metadata. A loop per unit names them in the reuse log and then
confirms them, and the reply waits for every pending free in its range. The queue is replicated, so a request that is repeated at the next leader waits too,
as does GET_OUTCOME. The wait holds no range, so it delays no takeover.

- The frees go to the open record, and the zeroing reuses that. A closed record per discard would wrap a ring in minutes of `fstrim`.
- If the ring has no budget, or the unit rejects the record, the loop zeroes the blocks instead. A wait for the budget can last hours after a drain.
- The zeroing waits for the pending frees, so none names a block that has a new owner.
- The zeroing counts its record and unlocks the log before it zeroes. Otherwise a discard would wait for 1 GiB of written zeros on a third-party unit.
  Its second entry must count no batch: the check of a third-party disk compares that count with the record.

## Test

`TestRestoreKeepsEveryDiscardAndTruncation` restores up to three backups after each of 120 random requests. `TestRestoreKeepsADiscardWithoutARecord`,
`TestRepeatedDiscardWaitsForTheFreeOfAnEarlierLeader`, and the script `restore_undoes_last_truncation`.

## Cost

A discard or truncation of data waits for two more flushes and a log entry, which concurrent ones share. A zeroing batch takes one more entry.
Once a cluster has had a backup, both [wait for a unit that is down](backup-blocks-discard.md), and [fail on one that takes neither the record nor the zeros](../unit/full-thin-target-hangs-discard.md).
[One that never had one](old-server-disk-undoes-discard.md) waits for the outage too. Below version 5 nothing changes.

## What was rejected

Zeroing before freeing: a truncation must take effect before any byte is destroyed. A queue in the leader's memory: the next leader cannot tell which
dirty blocks, on which unit, a repeated request has freed.
