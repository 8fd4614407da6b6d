# A trusted disk reinstated a replaced primary

Found by a model tester. The surviving server's log had a primary alone. The secondary had since rejoined and replaced it, between two periodic swaps.
After `recover --apply`, or after one revert, the former primary served old data.

## Cause

A primary had no mark of the entry that made its peer eligible, and `trust-disk` distrusted only sets that were redundant in the log.

## Fix

The leader logs `AnnouncePairing`, swaps the unit's mark, and only then adds the secondary. Any log that the primary accepts thus knows of the pairing, and treats the set as possibly redundant.

## Test

`trusted_disk_reinstates_replaced_primary`, `TestRevertReinstatesNoReplacedPrimary` in `test/cluster`, and the model `test/models/insync`.

## Cost

One more commit and one swap before a secondary counts as in sync. A new command and a new field, from cluster version 8.
