# A rebuilt replica erases the only intact copy of a block of an upgraded store (open)

Found by a model tester.

**Symptom.** One sector of an upgraded `log` primary was unreadable during the rebuild of an empty replica. After a promotion the sector was readable again,
but the new primary invalidated that copy as unproven. Release 0.4.0 fetches it. A block that was written after the upgrade was lost too.

**Cause.** Each retry of the copy fetches the block that the first attempt has invalidated. `checkVersion` calls an unreadable copy ambiguous in any store with CRCs,
so the retry replaces the checksum on the secondary with an unknown one.

**Test.** The script `rebuilt_replica_erases_block_of_earlier_release`, as an expected failure.
