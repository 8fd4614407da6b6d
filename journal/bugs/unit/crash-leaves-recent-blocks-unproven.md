# A crash left the blocks of its last seconds unrepairable

**Found by** the model that fixed `bugs/unit/repair-revives-fenced-hosts-write.md`. One replica crashed, the other lost an `index` sector, and 64 saved blocks gave `EIO` on both.

**Cause.** Every replayed block counted as possibly unflushed, and the checksum that could have cleared it was in the lost sector.

**Fix.** [That of the stream reset](stream-reset-destroys-intact-copy.md). It also closes the windows in which a repair revived a fenced write: a crash during a flush or a resynchronization.

**Test.** `TestPairMatchesItsModel`, `TestRepairNeitherAddsNorRemovesAnUnflushedWrite`, and the script `crash_leaves_recent_blocks_unproven`.
