# The log of a stopped slot gave its neighbor ENOSPC

A model tester found it.

**Symptom.** Two units share a file system of 1.4 times their sizes. One stops after some seconds of overwrites. A guest of the other gets `ENOSPC` in a range that it has zeroed with NO_HOLE.

**Cause.** `computeSizeRange` let the ring's log take nearly all of the free space, and only the running store gives that back.

**Fix.** A store sizes its log as if its file system had at most 1.25 times the unit's size, which is what the deployment guide asks for each slot. Emptying the log at a stop would not cover a crash.

**Cost.** A full unit of under about 530 GiB now has a log of at most 0.24 times its size even on an empty disk, and so destages more. A larger one still reaches the limit of 128 GiB.
A unit of under about 140 MiB exceeds its share by the least log, 32 MiB.

**Tests.** `TestLogStaysWithinTheShareOfItsStoreOnAnEmptyDisk`, and `test/reproductions/testdata/stopped_slot_log_gives_neighbor_enospc.py`
