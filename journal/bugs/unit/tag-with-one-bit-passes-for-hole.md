# A tag with one bit passed for a hole

**Found by** repeated runs of `TestFlippedBitInATableLeavesItsBlockRepairable` with random checksum keys. Release 0.4.0 has the bug too, but its CRCs gave that test the same tags in every run.

**Symptom.** The `log` engine accepted zeros as the current version of a written block. That needs an entry without a copy, a location that is damaged so that it lies beyond the log,
a tag with only one bit set (one block in 4,096), and a peer that has a hole there. It was not shown on real processes.

**Cause.** `admitsOnly` ignored the location as garbage, and also took the intact tag for a hole's with a flipped bit. So no value described the hole.

**Fix.** A tag may be one bit off only if the location or its copy identifies the candidate.

**Test.** `TestTagWithOneBitIsNoHoleBesideAScrambledLocation`.

**Cost.** A hole with a scrambled location, no copy and a flipped tag now needs one of the other proofs.
