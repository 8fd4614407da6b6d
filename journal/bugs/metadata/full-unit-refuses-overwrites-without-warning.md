# A full unit refuses overwrites without a warning

A model tester found it. It came with the [shared limit](../../decisions/one-space-limit.md), so no release has it.

**Symptom.** Another image grew on a unit with snapshots. Overwrites there then got `ENOSPC` with the pool 38% full, and `status` had no warning before or after.

**Cause.** Overwrites cannot spill to another unit, and extents did so only at 94%. The warnings and alerts concerned only the whole pool.

**Fix.** From cluster version 8, new extents leave a unit with layers at 80%, if another unit has more room. That is below the 90% at which it refuses snapshots. `status` names such a unit, and an alert fires at 95%.
Overwrites that take the remaining fifth still get `ENOSPC`.

**Cost.** Images on such a unit depend on a second one sooner.

**A failed attempt at the rest.** A prototype answered such an overwrite with the status of [returning space](../unit/overwrite-gets-enospc-after-deletion.md), and started a rebalance that moved its image to a unit with room.
On two units of 256 MiB, one of them empty at first, a guest overwrote all of its image:

| Image | Result |
|---|---|
| 80 MiB with a snapshot, beside another image | It succeeded. The longest write took 1.8 s |
| A clone of it | `ENOSPC` after 42 MiB, as before: the inherited extents cannot move without a flattening |
| The template of that clone | The same: an image with clones cannot move |
| 160 MiB with a snapshot, alone | `ENOSPC` after 92 MiB, as before: with its overwrites it fits no other unit |

It passed 20 seeds of `TestFullSeeds`, but we dropped it. It helps in one case of four, lets a guest's write move a whole image against the operator's placement, and takes the only slot for a rebalance.
Raising the limit instead, as in 0.4.0, gains at most the further 25% of a file system of the advised size, and then [fails the allocated ranges of other images](../../decisions/one-space-limit.md).
A real fix moves single extents with all their layers, also those of clones, which needs a new Raft command.

**Test.** `TestExtentsLeaveAFifthOfAUnitToItsLayers`, `TestExtentsAndLayersShareTheSizeOfTheirUnit`, and the script `full_unit_refuses_overwrites_without_warning`.
