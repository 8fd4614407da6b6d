# A restore found no archive on replicas that were larger than their unit

Found by a model tester.

**Symptom.** After both replicas were replaced by larger ones under 0.3.0, the restore found no archive. With a backup and `--accept-data-loss` it lost the later images.

**Cause.** The restore computed the label's offset from the replica's size, even if the backup had the unit's.

**Fix.** That of [the grown logical unit](grown-third-party-unit-cannot-be-restored.md).

The first version applied a known size only to the disks of an earlier round of the search, so a backup's size was never used. The script's `--backup` showed that.

**Cost.** None: the added space is a hole.

**Test.** The script `larger_replica_hides_archive_after_upgrade`, also with `--backup`.
