# A disk of a discarded history passed for one that had every version with a CRC

Found by a model tester, from the code.

**Symptom.** A former primary's disk returned after its replacement had been synchronized. Its flush counter was above the common counter, so its outdated copy of a block with an equal CRC could repair the primary.

**Cause.** `checkCommonCounter` forgot the counter only for a lower one. A primary that continues alone skips up to 2^41 counters.

**Fix.** It also forgets it for a counter that lies in one of this copy's gaps, or beyond its own.

**Cost.** None.

**Test.** `TestCounterOfAnotherHistoryClearsTheCommonCounter`.
