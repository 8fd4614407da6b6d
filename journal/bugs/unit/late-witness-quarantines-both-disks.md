# A late witness quarantines both disks of an unmirrored unit (open)

`.ci/nightly` found it, in 2 of the 250 seeds of `TestOldDiskOfASoleReplicaHidesNoSavedWrite`: 166 and 185 on 42689573.

**Symptom.** An unmirrored unit rebooted on a disk from 0.4 s earlier while its hosts were down, and served. A returning host then quarantined it.
In seed 185 the test put the newer disk back, which lacked a flush of the old one and was refused too.

**Cause.** From the traces and the code: a host gets the unit's flush counter at each login, but `ListWitnessLayouts` waits only for hosts with a write layout on that unit.
In seed 185 both images had left the unit, and in seed 166 the host's key had no layout. A guest's saved write needs such a layout, so none is missing.
Both runs ended before their check of the data.

**Options.** Waiting for every host that has logged in would stall each reboot for any dead host. A login without a counter would hide a rollback from a host that only reads. Neither was tried.

**Test.** Those seeds, so that stage of `.ci/nightly` can fail with "a status that stays healthy" and a quarantined unit. There is no script.
