# A restore raised the cluster version above that of the units

A model tester of the operator's tools found it. `status` then no longer named the units that awaited their upgrade.

**Cause.** The restore always chose the newest version, but required only version 2 of the units.

**Fix.** It chooses the newest that all usable replicas support. The leader raises it further, as after any upgrade.

**Test.** `TestRestoreKeepsTheVersionOfItsUnits`.
