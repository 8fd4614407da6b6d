# After a restore with `--old-replica`, first writes waited for a day

Found by a model tester of the operator's tools.

**How it showed.** The backup's reuse log ended with an open record that the old disk lacked. After the restore, the unit zeroed nothing.

**Cause.** The restore set the unit's record count one below the backup's. The unsigned difference then wrapped, and exceeded every budget.

**Fix.** A restore never lowers the count. The difference also saturates, which repairs a cluster that is already in that state.

**Test.** `TestRestoreOfAnOldDiskKeepsThePositionInTheReuseLog`, and the script `old_replica_restore_blocks_allocation`.

**Cost.** None.
