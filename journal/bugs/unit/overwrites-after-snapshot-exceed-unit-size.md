# Overwrites after a snapshot exceed the unit's size

A model tester found it in 0.4.0.

**Symptom.** Guests overwrote much data after a snapshot. The unit grew past its size, and filled a file system of the advised size, so another image's allocated range got `ENOSPC`.

**Cause.** The layer pool's limit was the unit's whole size, whatever its extents took. The allocator learned the pool's size only every 10 s, and then still took a whole run from any unit with one free block.

**Fix.** From cluster version 8, extents and layers [share one limit](../../decisions/one-space-limit.md).

**Cost.** A first overwrite reads one more atomic value. It gets `ENOSPC` on a unit that `status` shows as full, where it used to continue until the disk was.

**Test.** `TestExtentsAndLayersShareTheSizeOfTheirUnit` in `test/cluster`, and the script `overwrites_after_snapshot_exceed_unit_size`.
