# A removed slot leaves its unit with one copy

Found by a model tester.

**Symptom.** After `unit remove-replica` of a slot that healing had assigned, with no free slot left, `status` advised `unit add-replica` and `disk erase`. Both were refused.

**Cause.** `unit add-replica` takes the unit from the description, which has only a slot's first one. `disk erase` refuses while the unit lacks a copy, and healing never selects a slot that an operator has removed.

**Fix.** `newAddReplicaRequest` takes a slot's unit from the servers' record of its copy.

**Test.** The script `removed_slot_leaves_unit_with_one_copy`.
