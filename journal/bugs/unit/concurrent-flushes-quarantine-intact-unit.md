# Concurrent flushes quarantined an intact unit

**Found by** a model tester of the units.

**Symptom.** Six hosts flushed while the write cache was full. After the next restart or leader change the unit was quarantined as old.

**Cause.** `RaiseFlushCounter` compared its argument, waited for a record with the mutex released, and then assigned it. A lower value that woke last
lowered the counter, below one that had been acknowledged.

**Fix.** The counter is the maximum after the wait. The other counters (the in-place engine's, the issued and the acknowledged one) already rise by
compare-and-swap.

**Test.** `TestFlushCounterDoesNotFallWhileTheCacheIsFull`.

**Cost.** None.

**Rejected, and what remains.** Acknowledging only the store's counter would hide the next such mistake instead of preventing it. A unit that an
earlier release has already quarantined in this way cannot be told from an old disk, and stays quarantined.
