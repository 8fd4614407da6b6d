# A replica that was removed before its first synchronization could not be added again

Four of the 16 random fault runs on release 0.3.0 found it. Release 0.3.0~pre4 has it too.

**Symptom.** `unit add-replica` said that the replica "holds the data of a cluster". The unit kept one copy until the operator emptied that replica's directories. No data was lost or wrong.

**Cause.** An empty disk gets its own designator, and takes the unit's only at the end of its synchronization. Once a leader had assigned it, `inspectNewReplica` took it for the disk of another cluster.

**Fix.** A replica stores the designator of the unit whose secondary it is made, before it accepts a stream. The guard accepts that disk for that unit, which has already been allowed to overwrite it.

**Rejected.** Accepting any replica of this history that is resynchronizing. That is an inference: the former primary of a removed unit of the same name can be in that state, with its data intact.

**Test.** `TestReplicaRemovedBeforeItsFirstSynchronizationIsAddedAgain` in `test/faults`.
A model tester found no way in for the disk of another cluster or of a removed unit of the same name (`TestSecondaryOfARemovedUnitIsRefusedByItsSuccessor`), and could not make the partial copy serve.

**Limit.** A replica that release 0.3.0 left in this state has no such record, and must still be emptied.
