# A server that rejoins late after a restore stalls a unit (open)

A model tester found it with random commands and restores.

**Symptom.** After a restore with `--lost-replica`, that replica's unit stayed out of service, with every server and five of six replicas up. `recover` blamed a silent server and too few replicas.

**Cause.** `SetHistory` forgets the disks, and the first `updateWitnessSet` announces a set before they are recorded again. Each member then has disk 0, so `isOverHalf` never holds.
A server that rejoins after the election may lack entries, and the lost replica is no witness, so nothing else confirms the log.

**Test.** The script `late_server_after_restore_stalls_unit`.
