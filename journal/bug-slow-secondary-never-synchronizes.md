# A slow secondary never came back in sync

A model tester of the fixes found it. It was never released.

**Cause.** The secondary saved its record of unflushed blocks before it answered the first state. With 3 s per sync, that exceeded the reply timeout of 15 s.

**Fix.** It saves the record in the background, as the primary does. The earlier record stays true meanwhile.

**Test.** The script `slow_secondary_never_synchronizes`.

**Cost.** A promotion on such a disk still takes about twice as long as in 0.3.0~pre2, because of the record's syncs.
