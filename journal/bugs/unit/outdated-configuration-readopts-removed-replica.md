# The leader moved a replica to its removed predecessor's address

A model tester of the operator's tools found it in 0.3.0~pre2. A replica was replaced under its name, the servers kept running, and the old machine came back.
At the real replica's next restart, the leader recorded the old address and quarantined the unit for good.

**Cause.** [The fix for changed addresses](../replication/renumbered-cluster-stays-down.md) took any process of that name and unit at the configured address for the replica.

**Fix.** It must have the disk id that the metadata has for the replica.

**Test.** The script `outdated_configuration_readopts_removed_replica`.

**Cost.** A replica that changes both its address and its disk needs `unit remove-replica` and `add-replica`.
