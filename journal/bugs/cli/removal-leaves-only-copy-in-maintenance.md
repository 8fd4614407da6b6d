# `unit remove-replica` left the only copy on a machine in maintenance

Found by a model tester, from the code.

**Symptom.** The command removed the healthy half of a pair whose other half was in maintenance, or on a disk that was marked as failed.

**Cause.** It checked only that the remaining replica was current.

**Fix.** It applies the check of conversions and slow disks, unless `--force` is given.

**Cost.** None.

**Test.** `TestReplicaIsNotRemovedBesideAPeerInMaintenance`.
