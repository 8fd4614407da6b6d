# An agent's outage let a revoked destination end its source

**Found by** a model tester.

**How it showed.** The destination's agent was down during a libvirt migration, until the source's writes had revoked the destination. After its restart the migration succeeded, and every request of the guest failed.

**Cause.** An attachment that cannot be resumed gets a `failedDisk`, whose `PrepareStart` does not kill the destination. Nothing kills a revoked NBD destination.

**Fix.** `failedDisk.PrepareStart` kills a libvirt destination that has lost a writable image before it has run.

A raw NBD disk sends nothing at the switchover, so its agent has no reply to withhold. `killRevokedDestination` runs at the agent's start and after each expired session instead.
Nothing reports the end of a migration, so it requires the evidence that the source which the disk has joined is still a live member: libvirt ends the source of a finished migration.

**What remains.** An NBD migration that finishes before the agent returns still loses the guest. Keeping a silent destination would let it take the image much later, from a source that the operator has resumed.

**Cost.** One query for each NBD destination at those times, and at a change of its image's size or limits.

**Test.** `TestMigrationSourceIsKnownOnlyUntilTheGuestRuns`, and the script `agent_outage_lets_revoked_destination_end_source`, also with `--nbd`.
