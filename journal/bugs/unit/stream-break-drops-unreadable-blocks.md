# A broken stream dropped the blocks that awaited a retry

**Found by** a model tester of the fixes.

**Symptom.** A sector was unreadable for 10 s of a resynchronization, and the secondary paused. The pair became in sync without that block.

**Cause.** The fix of `bugs/unit/transient-read-error-in-resynchronization-loses-data.md` removed blocks from its list before their copy was durable, and
the checkpoint had passed them.

**Fix.** A resynchronization marks the ranges as stale before it repeats them. The later retries put them back unless the secondary has flushed.

**Test.** `TestUnreadableBlockIsRetriedByTheNextStream`.

**Cost.** None.
