# An abandoned restore hid an uncommitted allocation from the next one

Found by a model tester of the operator's tools.

**How it showed.** A `backup --server` [with a replaced allocation](server-backup-has-uncommitted-allocation.md) needed no flag once another backup had been
restored and abandoned. An image then read another's data.

**Cause.** A unit with the term of a restore counted as one that had had no later leader.

**Fix.** A restore adds a fixed gap to the highest term that it finds. Only the backup's own term, plus whole gaps, now counts as that.
Dropping the exception altogether would need a flag to repeat an interrupted restore.

**Test.** `TestUnconfirmedAllocationIsARiskAfterALaterLeader`, and the script `second_restore_hides_uncommitted_allocation`.

**Cost.** Restoring such a backup again needs the flag once the restored cluster has run.
