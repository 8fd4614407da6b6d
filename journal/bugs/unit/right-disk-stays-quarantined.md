# The right disk stayed quarantined

**Found by** a model tester of the units.

**Symptom.** A unit served from an old disk until a paused host returned. No guest wrote, but the intact disk was then refused for good.

**Cause.** Each start skipped about 2^40 counters. The leader recorded the old disk's new counter, which the right disk does not contain.

**Fix.** A restarted unit records its gap at once, but crosses it only at its first change or mirror stream. Until then flushes report the old
counter, which the right disk contains.

**Test.** `TestLateReceiptQuarantinesAnOldDiskUntilTheRightOneReturns`.

**Cost.** Two atomic loads per write.

**Rejected, and what remains.** Letting the leader lower its minimum needs the same proof that nothing was written. If the old disk did save a write,
even the leader's zeroing of free space, each disk lacks something that was confirmed, and neither ends the quarantine.
