# A rebuilt replica could not take over while a server is down

A model tester found it in the fix of [a revert beside a change of the replicas](revert-loses-removal-of-replica.md). No release has it.

**Symptom.** A server and half of the replicas die, and another server restarts. Those replicas are rebuilt on new disks, and are in sync. If a primary then dies, its pair waits until the server returns or is removed.

**Cause.** The recorded witness set has the former disks, so more than half of it can never answer. The log stays unverified, and the next set is never adopted.

**Fix.** The log is also verified, and the next set adopted, once each unit's replicas that could continue alone hold a new mark. Any epoch of another log needs the mark on one of those.
Counting a rebuilt replica in place of its predecessor would be wrong with two pairs: the lost disk may have had one of the two marks of the other pair's epoch.

**Cost.** None. While a whole unit is down too, the wait remains.

**Test.** `TestRebuiltReplicaTakesOverWhileAServerIsDown`, and the script `rebuilt_replica_cannot_take_over_while_server_is_down`.
