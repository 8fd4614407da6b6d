# A corrupt record header kept a replica from starting

**Found by** a model tester of the suspected faults.

**Symptom.** One flipped bit in a header after the checkpoint made a killed unit exit at every start, even beside an intact mirror.

**Cause.** Recovery refused every log with a missing durable record, because that record's blocks are unknown. A flipped bit in the index's header had
the same effect, and so had an unreadable slot at a head that the next record did not use.

**Fix.** One flipped bit is corrected, so nothing is lost. With more damage a replica of a pair starts quarantined and keeps its checkpoint, so a
later start can still succeed. Only when the leader has left it out of the in-sync set does it discard the log, reset its flush counter and receive a
full comparison. The index's header has two copies of its number, and the lower counts.

**Test.** `TestFlippedBitInARecordHeaderIsCorrected`, `TestReplicaWithACorruptLogIsResynchronized`,
`TestFlippedBitInTheIndexHeaderDoesNotPreventOpen`.

**Cost.** None.

**Rejected, and what remains.** Serving an unmirrored unit without the record would return old bytes for its unknown blocks, so that unit still
refuses to start if several bits of one header are wrong.
