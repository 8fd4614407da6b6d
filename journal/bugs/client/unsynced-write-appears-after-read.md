# A dead process's write appeared after its successor had read zeros

A model tester of the servers found it. A Go program without a retention directory died with an unsynced first write. Its successor read zeros there,
wrote elsewhere, and then read the old write.

**Cause.** The holder's next write access committed all of the image's orphans, whether or not it replayed anything. Until then they read as holes.

**Fix.** From cluster version 3, only a replay commits them. Any other write frees them.

**Test.** `TestHolderThatReplaysNothingNeverSeesItsOrphans`.

**Cost.** A client of 0.2.0 does not mark the take before its replay, so it allocates that space again. Nothing else was tried.
