# A replica of an earlier release joined after the cluster version had risen

**Found by** a model tester.

**How it showed.** A replica of 0.3.0 or 0.4.0 that was added, or started on an empty disk, joined with only a warning. Its unit then lacked the fixes of the cluster's version. With 0.3.0 it got no snapshot, and `check --deep` failed.

**Cause.** `explainRefusal` compared a replica's release only with the oldest supported one.

**Fix.** From cluster version 8 it refuses a replica whose release lacks that version. Version 7 keeps the warning, because 0.4.0 may have admitted a replica of 0.3.0, whose data must stay available during the upgrade.

**Cost.** Such a replica counts as down until it is upgraded.

**Test.** `TestReplicaOfAnEarlierReleaseIsRefusedFromVersion8`, and `TestReplicaOfRelease040IsRefusedAfterTheRise` in `test/upgrade`.
