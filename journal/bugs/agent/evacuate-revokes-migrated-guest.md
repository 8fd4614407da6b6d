# An evacuation revoked a guest that had migrated

A model tester of the operator's tools found it. After a failed migration to host1 and a successful one to host2, `host evacuate host0` gave the image
to host1.

**Cause.** The command took the first attached host other than the source, which is that of the oldest destination.

**Fix.** Among several it omits the silent hosts that `--to` does not name. If several remain, it leaves that image and names them.

**Test.** `TestEvacuationIgnoresAFailedMigration`.

**Cost.** None.

**What failed.** Taking the newest destination [followed a later failed migration](evacuate-follows-later-failed-migration.md).
