# A destination overtook the replay of a live source

A model tester of the core found it, and so did its checker. After `host fence`, or a cut from the unit, a destination's open returned at once. Its first write then dropped the source's completed writes.

**Cause.** Only the recall of its layout made the holder save its writes, and the fence had already ended that layout.

**Fix.** A destination's open and `image move` first ask a fenced holder to sync. They continue if it is silent, fails, or takes over 7.5 s while its units work.

**Test.** `TestDisplacementWaitsForTheReplayOfALiveHolder`, and the script.

**Cost.** One callback after a fence. A host that renews its lease but never saves delays them by 7.5 s more.
