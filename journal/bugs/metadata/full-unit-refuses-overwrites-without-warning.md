# A full unit refuses overwrites without a warning

A model tester found it. It came with the [shared limit](../../decisions/one-space-limit.md), so no release has it.

**Symptom.** Another image grew on a unit with snapshots. Overwrites there then got `ENOSPC` with the pool 38% full, and `status` had no warning before or after.

**Cause.** Overwrites cannot spill to another unit, and extents did so only at 94%. The warnings and alerts concerned only the whole pool.

**Fix.** From cluster version 8, new extents leave a unit with layers at 80%, if another unit has more room. That is below the 90% at which it refuses snapshots. `status` names such a unit, and an alert fires at 95%.
Overwrites that take the remaining fifth still get `ENOSPC`.

**Cost.** Images on such a unit depend on a second one sooner.

**Test.** `TestExtentsLeaveAFifthOfAUnitToItsLayers`, `TestExtentsAndLayersShareTheSizeOfTheirUnit`, and the script `full_unit_refuses_overwrites_without_warning`.
