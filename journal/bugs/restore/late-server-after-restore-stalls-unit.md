# A server that rejoined late after a restore stalled a unit

A model tester found it with random commands and restores. No release has it.

**Symptom.** After a restore with `--lost-replica`, that replica's unit stayed out of service, with every server and five of six replicas up. `recover` blamed a silent server and too few replicas.

**Cause.** `SetHistory` forgets the disks, and the first `updateWitnessSet` announced a set before they were recorded again. Each member then had disk 0, so `isOverHalf` never held.
A server that rejoins after the election may lack entries, and the lost replica is no witness, so nothing else confirmed the log.

**Fix.** The leader announces a set only once each member's disk is recorded, or that member has been silent for `failureTimeout`. That also applies to a new cluster, an upgrade and an added replica. The quorums are unchanged.

Letting disk 0 match any disk would count a replica that has lost its marks. Waiting for silent members would let the quorums follow the replicas without joint consensus for as long.

**Cost.** A set with a new member is announced up to 1.6 s later.

**What stays open.** A replica that first answers after the announcement counts only in the next set. The stall thus remains if half of all replicas are silent for the first 1.2 s of the first leader too.

**Test.** `TestFirstWitnessSetAfterARestoreHasAQuorum`, and the script `late_server_after_restore_stalls_unit`.
