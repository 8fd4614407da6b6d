# An agent's outage lets a revoked destination end its source (open)

**Found by** a model tester.

**How it showed.** The destination's agent was down during a libvirt migration, until the source's writes had revoked the destination. After its restart the migration succeeded, and every request of the guest failed.

**Cause.** An attachment that cannot be resumed gets a `failedDisk`, whose `PrepareStart` does not kill the destination. Nothing kills a revoked NBD destination.

**Script.** `agent_outage_lets_revoked_destination_end_source`, also with `--nbd`.
