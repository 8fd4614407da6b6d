# An empty layer directory keeps its block

A model tester found it in 0.4.0.

**Symptom.** After a layered image was deleted, 4 KiB stayed on the disk for each 2 MiB that it had changed.

**Cause.** A region's first directory block has a fixed address, and nothing deallocated it.

**Fix.** The maintenance deallocates an empty one once a checkpoint has passed its last record. One that a crash or 0.4.0 has left goes when its extent is next freed.

**Cost.** The next layer that changes the region writes the directory again.

**Test.** `TestDirectoryWithoutPagesTakesNoSpace`, and `TestRandomCrashesMatchTheReference` with 1,500 seeds.
