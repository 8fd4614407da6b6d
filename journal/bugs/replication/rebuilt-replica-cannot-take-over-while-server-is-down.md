# A rebuilt replica cannot take over while a server is down (open)

A model tester found it in the fix of [a revert beside a change of the replicas](revert-loses-removal-of-replica.md). No release has it.

**Symptom.** A server and half of the replicas die, and another server restarts. Those replicas are rebuilt on new disks, and are in sync. If a primary then dies, its pair waits until the server returns or is removed.

**Cause.** The recorded witness set has the former disks, so more than half of it can never answer. The log stays unverified, and the next set is never adopted.

**Test.** The script `rebuilt_replica_cannot_take_over_while_server_is_down`.
