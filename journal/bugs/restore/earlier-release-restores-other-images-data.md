# Upgraded units accepted a restore by release 0.3.0

Found by a model tester.

**Symptom.** After a rollback of the servers, the restore of a backup from before the upgrade needed no flag, and a deleted image read another image's data.

**Cause.** A closed reuse log looks to 0.3.0 like one without later zeroings. Only the newer program refused, and a unit obeyed a restore of any release.

**Fix.** A unit that has served at cluster version 7 refuses a restore from the reuse logs, which is one with a `RestorePoint`, unless that says that it has checked the labels.

**Cost.** A cluster that is lost between version 7 and its first archive needs the restore of 0.5.0. Third-party units have [their own fix](third-party-unit-accepts-restore-of-earlier-release.md).

**Test.** `TestUpgradedUnitRefusesTheReuseLogRestoreOfAnEarlierRelease`, and the script `earlier_release_restores_other_images_data`.
