# The log of a stopped slot gives its neighbor ENOSPC (open)

A model tester found it.

**Symptom.** Two units share a file system of 1.4 times their sizes. One stops after some seconds of overwrites. A guest of the other gets `ENOSPC` in a range that it has zeroed with NO_HOLE.

**Cause.** `computeSizeRange` lets the ring's log take nearly all of the free space, and only the running store gives that back.

**Test.** `test/reproductions/testdata/stopped_slot_log_gives_neighbor_enospc.py`
