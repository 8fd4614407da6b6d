# A restore from a removed unit lost later images (partly open)

Found by a model that read a proof of the fault model, and then reproduced.

**Symptom.** The only unit was removed while it was down, after another had been added. A restore with the first `config.toml` found only the removed one. The cluster became healthy without the later images, although a running host had written to one.

**Cause.** The leader ignored a flush receipt of a unit that its metadata lacks.

**Fix.** A restore records whether it claims to have every unit. It does not after a flag that accepts a loss, beside a unit that it leaves out, or after such a restore, since hosts keep their receipts.
If it does, a receipt with a higher unit id than any that the metadata has issued stops the leader, as an archive that is ahead does. That host gets no key, so it presents the receipt to each later leader too.
`recover` advises a restore with the present units. If those are lost, a restore with `--accept-data-loss` ends the check.

**Cost.** One field at cluster version 8. Until that host connects, others can use the old metadata; the [fault model](../../../docs/guarantees.md#what-no-design-prevents) says why no restore can wait for it.
A unit that was added and flushed while no archive could be written, and that `config.toml` lacks, stops the cluster needlessly.

**What stays open.** The receipt cannot be verified, because its key depends on the unit's designator. The first version took it from any host,
but then each host could stop a restored cluster at any time. It now counts only from a client that the restore awaits, which can already keep a rebooted unit waiting.
Verifying the others needs the designator in the hosts' receipts, and in a new call. A history from cluster version 1 has two predecessors, and so counts as restored before.

**Test.** `TestLaterUnitRefutesOnlyRestoresThatAcceptedNoLoss`, and the script `restore_from_removed_unit_loses_later_images`, also with `--accept-data-loss`. With `--later-host` it is an expected failure.
