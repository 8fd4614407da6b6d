# `unit add-replica` denies that a free slot is described (open)

A model tester found it by following the advice of `status` after `unit remove-replica`.

**Symptom.** The command said that a free slot is not in the cluster description, and advised adding it there, where it already was.

**Cause.** `newAddReplicaRequest` finds no unit for a slot without a copy, and falls through to the error for an unknown name.

**Test.** The script `add_replica_denies_described_slot`.
