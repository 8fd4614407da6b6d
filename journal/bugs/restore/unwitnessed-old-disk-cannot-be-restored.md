# No flag restored onto an old disk whose age only its reuse log showed

Found by a model tester of the fixes to the restore. Release 0.3.0~pre4 has it too.

**How it showed.** A backup followed a deletion at once, and the unit returned on a disk from before it. The restore said that the backup was older than the reuse log, and offered only `--lost-unit`.

**Cause.** The reader accepted a missing record only on a disk that the flush counters showed to be old. The backup's counter lags by about a second.

**Fix.** A disk that lacks the backup's newest record is read like an old one. The restore names the unit's images, and needs `--old-replica` or `--accept-data-loss`.
A ring that has wrapped has newer records in those slots, and is still refused.

**Test.** The script, and `TestRestoreNamesTheImagesOfAUnitWhoseLogIsShort`.

**Cost.** Such a restore reads the unit's whole ring, as one onto any old disk does.
