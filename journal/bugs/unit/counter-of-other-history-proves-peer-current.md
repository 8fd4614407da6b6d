# A flush counter of another history proved a peer current

A lead of a model tester of the units, confirmed by a unit test only. It came with [the proofs](offline-upgrade-destroys-intact-copy.md), and was in no release.

**Cause.** Any counter at or above the primary's counted as a proof. Each primary skips a random range of counters, so a replica whose own time as primary was discarded can have the higher counter and lack saved writes.
After damage to two tables, a repair could then return its outdated block.

**Fix.** The peer's counter may be ahead by at most 65,536, for the flushes in flight at a crash. That of another history is so close once in 2^24. The same holds for the counter of a `Divergence`.

**Test.** `TestPeerHasSavedBlockOnlyIfItsLowestCounterShowsIt`.

**Cost.** A primary that crashes in its first flush after a start, which only the secondary saved, has no such proof.
