# A rebuilt table accepted an outdated block

**Found by** a model tester.

**Symptom.** Found by reading, and then shown by the test: under a table sector that was lost in both copies, a ring served an outdated block with a CRC trailer.

**Cause.** The directory's digest covers the blocks' checksums, which were equal.

**Fix.** Blocks have a [keyed hash](../../decisions/checksums.md).

**Test.** `TestRebuiltTableRejectsAnOutdatedBlockWithTheSameCRC`.

**Cost.** See that decision.
