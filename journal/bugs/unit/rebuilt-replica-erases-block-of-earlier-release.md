# A rebuilt replica erased a block of an earlier release

**Found by** a model tester.

**Symptom.** A sector of an upgraded primary was unreadable during a rebuild. After a promotion, the former primary's intact copy was invalidated as unproven.

**Cause.** The first version of [keyed checksums](../../decisions/checksums.md) sent no checksum for a block that the secondary could not read either, which replaced the one that it had just stored. And a new store recorded no synchronization, although it can hold such a CRC.

**Fix.** The checksum is withheld only from a readable copy that has the same CRC, and every store records its first synchronization.

**Test.** `rebuilt_replica_erases_block_of_earlier_release.py`, also with `--overwrite`.

**Cost.** One more write of the unit's state in a replica's life.
