# A revert exposed an archive area

Found by a model tester. The leader died during its first write to a new area, and a follower was reverted to before the reservation. A guest later read 1 MiB of random bytes that it had never written.

## Cause

The archive's writer confirmed the log before it reserved an area and after it wrote the snapshot, but not between the reservation and the first write.

## Fix

It confirms the log after each reservation. Healing's erasure of a slot was the only other change of a disk that relied on a majority alone, and now waits for the same confirmation.

## Test

`revert_exposes_archive_area`. With `--lose-disks` the servers now stop for a restore, since the unit has the mark of the reservation.

## Cost

While a server is down, one round of swaps for each snapshot of the archive.
