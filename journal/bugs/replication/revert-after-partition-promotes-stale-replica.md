# A revert after a partition promotes a stale secondary (open)

A model tester found it in the witnesses of in-sync sets, with a server in QEMU.

**Trigger.** A follower and the secondary are cut off when the other follower's virtual machine is snapshotted. The leader, the primary and the writer's host then fail, that machine is reverted, and the partition ends.

**Symptom.** The follower that was cut off is elected and promotes the stale secondary. A guest reads an overwritten block.

**Cause.** `ExcludesRevert` counts only accepted connections. Those have no timeout, so they outlast a partition, and the reverted server resumes its socket. The new leader's dialed connection has broken, but does not count.

**Test.** The script `revert_after_partition_promotes_stale_replica`.
