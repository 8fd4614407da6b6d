# A restore with `--old-replica` leaves a gap in the reuse log (open)

Found by a model tester of the fixes to the restore. Release 0.3.0~pre3 has it too.

**How it showed.** After such a restore on a disk that lacked a reuse record, the servers were lost again. The same backup was refused.
An earlier one was restored without a flag, and its image read the data of the image that had reused its blocks.

**Cause.** `restoreUnits` continues at the backup's `ZeroingCount`, and nothing fills the slots that the disk lacks. `readReuseLog` takes the gap for the end of the log.

**Not fixed.** There was no time for an attempt. To try: write a record into each missing slot before the restored cluster zeroes anything.
Empty records do not suffice, since the lost ones named blocks that an earlier backup maps; they must make the restore of such a backup fail.

**Test.** The script `old_replica_restore_cannot_be_repeated`, also with `--earlier-backup`, is an expected failure.
