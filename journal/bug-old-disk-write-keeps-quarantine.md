# After a write on an old disk, no disk ended the quarantine

**Found by** the model that fixed `bug-right-disk-stays-quarantined.md`.

**Symptom.** A unit rebooted on an old disk while the only witness of its last flush was paused. Another guest saved a write there. The witness
returned, and from then on both disks were refused, also by `server restore`. Every image of the unit had to be given up.

**Cause.** Each disk lacks a saved write of the other, and stores the evidence against itself once it has been tried.

**Fix.** `server restore --old-replica NAME` continues from either disk, with a backup from before or during the quarantine. The new history
voids all receipts, ends the guests that have seen the other disk, and zeroes the free space again. `fencefs recover` names the flag.

**Test.** `TestRestoreContinuesFromAnOldDiskOnlyByFlag`, and the script `old_disk_write_keeps_quarantine.py --restore`.

**Cost.** A restore ends the guests of all units.

**Rejected, and what remains.** The quarantine cannot end by itself, so the script fails without `--restore`. Accepting either disk would answer
reads with data older than a saved write. Preventing the second branch needs a report from every host that may have flushed, and a dead host
never sends one. A longer wait for them only moves the limit, and lengthens the outage after every reboot. Merging the disks would combine the writes
of guests that have read different data.
