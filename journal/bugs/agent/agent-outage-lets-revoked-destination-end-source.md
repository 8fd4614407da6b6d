# An agent's outage lets a revoked destination end its source (open for NBD)

**Found by** a model tester.

**How it showed.** The destination's agent was down during a libvirt migration, until the source's writes had revoked the destination. After its restart the migration succeeded, and every request of the guest failed.

**Cause.** An attachment that cannot be resumed gets a `failedDisk`, whose `PrepareStart` does not kill the destination. Nothing kills a revoked NBD destination.

**Fix.** `failedDisk.PrepareStart` kills a libvirt destination that has lost a writable image before it has run.

**Why not for NBD.** A raw NBD disk sends nothing at the switchover, so its agent has no reply to withhold. It could kill QEMU when it learns of the revocation,
but libvirt's hook reports the start before the migration, and nothing reports its end. So that could kill a guest that has long run here without a write to that disk.
The servers would have to report the revocation's cause, or let a destination without rings join again.

**Script.** `agent_outage_lets_revoked_destination_end_source`, also with `--nbd`.
