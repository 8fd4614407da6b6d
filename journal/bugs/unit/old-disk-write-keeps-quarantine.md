# After a write on an old disk, no disk ended the quarantine

**Found by** the model that fixed `bugs/unit/right-disk-stays-quarantined.md`.

**Symptom.** A unit rebooted on an old disk while the only witness of its last flush was paused. Another guest saved a write there. The witness
returned, and from then on both disks were refused, also by `server restore`. Every image of the unit had to be given up.

**Cause.** Each disk lacks a saved write of the other, and stores the evidence against itself once it has been tried.

**Fix.** `server restore --old-replica NAME` continues from either disk, with a backup from before or during the quarantine. The new history
voids all receipts, ends the guests that have seen the other disk, and zeroes the free space again. `fencefs recover` names the flag.

**Test.** `TestRestoreContinuesFromAnOldDiskOnlyByFlag`, and the script `old_disk_write_keeps_quarantine.py --restore`.

**Cost.** A restore ends the guests of all units.

**Why no fix is possible without an operator.** The script fails without `--restore`, and stays an expected failure. A fix would have to prevent the second branch, or end the quarantine after it.

- *Prevention.* Compare the script with a run in which the paused host flushed nothing after the copy, and died. Until that host speaks, the unit, the servers and every other host have the same inputs in both.
  In the second run the disk is current, and the unit must serve, because progress needs no particular host. So it also serves in the first, if the pause is long enough. A longer wait only moves that limit, and lengthens the outage after every reboot.
  A flush that waited for a server would close the gap, but writes must continue while no server answers.
- *Ending it.* Each disk then lacks a saved write, and one disk is present at a time. Serving either returns data older than a saved write. Failing only the missing blocks needs their list, which only the absent disk has.
  Merging both disks would combine the writes of guests that have read different data.

Refusing both is the only answer that is never wrong, and it destroys neither disk. A mirrored unit has a second witness of each flush while it is in sync.

**Prevention with an operator.** The first argument assumes that the unit must serve by itself. DRBD and Ceph wait instead, and so does [a unit now](../../decisions/wait-for-writers.md). It needs no new state: a write layout names each
possible witness, and outlasts a fence until the unit confirms that. A client counts as reported at its second heartbeat after the restart, since the first can have been delayed. The script passes with `--wait-for-writers`.
