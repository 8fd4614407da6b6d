# Stale data filled a returning secondary

**Found by** a model tester of the units.

**Symptom.** A secondary on a small file system ran out of space in every resynchronization.

**Cause.** Data was copied in offset order, before the holes that would have freed its space.

**Fix.** A first pass sends all holes of the stale ranges.

**Test.** `TestResynchronizationFreesStaleDataFirst`.

**Cost.** One more pass over the primary's table.
