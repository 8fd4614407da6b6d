# `unit add-replica` denied that a free slot is described

A model tester found it by following the advice of `status` after `unit remove-replica`.

**Symptom.** The command said that a free slot is not in the cluster description, and advised adding it there, where it already was.

**Cause.** `newAddReplicaRequest` found no unit for a slot without a copy, and fell through to the error for an unknown name.

**Fix.** The error says that the slot has no copy, and that healing assigns it. That has no cost.

**Test.** The script `add_replica_denies_described_slot`.
