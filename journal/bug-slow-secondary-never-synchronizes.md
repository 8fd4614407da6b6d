# A slow secondary never came back in sync (partly open)

A model tester of the fixes found it.

**Cause.** The secondary saved its record of unflushed blocks before it answered the first state. With 3 s per sync, that exceeded the reply timeout of 15 s.

**Fix.** It saves the record in the background, as the primary does. The earlier record stays true meanwhile.

**Open.** With 4 s per sync, three of four runs are still not in sync after 120 s; 0.3.0~pre2 needs 68 s. The record's two syncs in each checkpoint are the probable cause.

**Test.** The script `slow_secondary_never_synchronizes --delay=3`. Without that flag it only has to run.

**Cost.** A promotion on such a disk still takes about twice as long as in 0.3.0~pre2, because of the record's syncs.
