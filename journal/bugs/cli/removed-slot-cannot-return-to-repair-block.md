# A removed slot cannot return to repair a block

Found by a model tester.

**Symptom.** The repair of [a corrupt block](../../../docs/healing.md#corrupt-blocks) from a removed replica failed at `unit add-replica`, because healing had assigned that slot. The block stayed unreadable, and the unit had one copy.

**Cause.** `unit add-replica` takes the unit from the description, which has only a slot's first one.

**Fix.** `newAddReplicaRequest` takes a slot's unit from the servers' record of its copy.

**Test.** The script `removed_slot_cannot_return_to_repair_block`.
