# An evacuation followed a later migration that had failed

A model tester of the fixes found it. It was never released.

**Cause.** The first fix of [the evacuation](evacuate-revokes-migrated-guest.md) took the newest destination. Age does not say where a guest runs.

**Fix and test.** See that entry. `TestEvacuationIgnoresAFailedMigration` has both orders.

**Cost.** None.
