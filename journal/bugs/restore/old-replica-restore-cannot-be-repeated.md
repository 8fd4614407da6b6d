# A restore with `--old-replica` left a gap in the reuse log

Found by a model tester of the fixes to the restore. Releases 0.3.0~pre3 and 0.3.0~pre4 have it.

**How it showed.** After such a restore on a disk that lacked a reuse record, the servers were lost again. The same backup was refused.
An earlier one was restored without a flag, and its image read the data of the image that had reused its blocks.

**Cause.** The restored cluster continues at the backup's `ZeroingCount`, and the reader took the gap before it for the end of the log. The lost records also said which
blocks had changed their image between the two backups. The reverse order had the same cause: a cluster from the earlier backup uses the lost records' numbers again,
and a restore of the later backup skipped those.

**Fix.** Each restore stores a `RestorePoint` on the unit, in the write that switches its history, so no guest can write before it. A later restore applies
all records from the first point that its backup does not know. If a point has a gap, and its backup had another position, the restore changes nothing, names the
unit's images and needs `--accept-data-loss`. Even then it clears every block that a record names. If an earlier release has restored in between, the whole ring is searched.

**The same mistake elsewhere.** A third-party unit on an old disk was accepted for the later backup once the restored cluster had made its log long enough.
Its records name their history, which the restore now checks.

**Rejected.** Records in the missing slots: only a leader can write them, so a guest's overwrite could come first, and a full disk takes none.

**Test.** The script, also with `--earlier-backup`; `test/cli/old_replica_test.go`; `TestReadForkedLog`; `TestRestoreRefusesAnOldThirdPartyDiskThatAnotherHistoryHasContinued`.

**Cost.** One optional field in a unit's state. A restore onto an old disk, or after one by an earlier release, reads the unit's ring twice: 0.4% of it, at most 4 GiB.

**Remaining.** With the flag, a block that changed its image only in the lost records can hold the other image's data, as `--old-replica` says of the first restore.
A unit of an earlier release stores no point, and the search misses a gap that no record follows, or that consists of an open record's batches.
