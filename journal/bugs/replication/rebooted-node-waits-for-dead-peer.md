# A rebooted node waits for a dead peer (open)

Known from the design, and reproduced by a model.

**Symptom.** A server that reboots while there is no leader and another is down does not vote, and a rebooted replica whose in-sync peer is down is not promoted. I/O waits.

**Cause.** The proof that a disk is current is in the runtime directory, which a reboot empties. Without it the node cannot tell its disk from an old copy, and the only other node that holds the newest saved data is down.

**Fix.** No fix is possible under the promise that an old disk loses nothing: both cases look the same to every running node. `fencefs recover --apply` lets the operator vouch for the disk.

**Test.** The script `rebooted_node_waits_for_dead_peer`, as an expected failure.
