# A revert after a partition promotes a stale secondary (partly open)

A model tester found it in the witnesses of in-sync sets, with a server in QEMU.

**Trigger.** A follower and the secondary are cut off when the other follower's virtual machine is snapshotted. The leader, the primary and the writer's host then fail, that machine is reverted, and the partition ends.

**Symptom.** The follower that was cut off is elected and promotes the stale secondary. A guest reads an overwritten block.

**Cause.** `ExcludesRevert` counts only accepted connections. Those have no timeout, so they outlast a partition, and the reverted server resumes its socket. The new leader's dialed connection has broken, but does not count.

**Fix.** A new dialed connection counts too. With that change the tester's script reproduced in 0 of 6 runs, against 4 of 4, and 12 of 12 machine failures still failed over.

**What remains** is a partition below the 2 s after which a dialed connection ends, or a frozen server. The fault model briefly had the latter. The tester, as second reader, showed that its proof did not cover the partition, so both are a known issue.

**Cost.** A partition between the remaining servers makes a pair wait as a restart of one does.

**Test.** `TestDialedConnectionIsReported`, and the script `revert_after_partition_promotes_stale_replica`, which needs a server in QEMU and so runs only nightly.
