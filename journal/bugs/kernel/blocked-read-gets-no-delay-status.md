# A blocked READ got no delay status

A model tester of the servers found it: a READ behind a mediated write to a paused unit got no reply in 45 s.

**Cause.** A request that may pass the queue made its first attempt, which waits for the hold, before its timeout was set.

**Fix.** The timeout is set first.

**Test.** `TestReadBehindAHeldRangeEndsAfterMaxWait`.

**Cost.** One timer per mediated request. Nothing else was tried.
