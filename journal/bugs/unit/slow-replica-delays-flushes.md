# A full or slow replica was not replaced (partly open)

**Found by** a model tester of the project's records.

**Symptom.** A primary on a full file system gave `ENOSPC` although its secondary had space. A replica that takes 3 s per sync delays every flush as long.

**Cause.** Only a silent, old or hung primary was replaced.

**Fix.** A primary that has refused a write on a full file system is replaced by an in-sync secondary without a disk warning. A full secondary
already left the set. The first refused flush still gives `ENOSPC`, and the next succeeds.

**Test.** `TestFullPrimaryIsReplaced`, `TestPlanReplicaSet`.

**Cost.** The unit has one copy until the full replica has space.

**Rejected, and what remains.** A slow replica stays: `slow_replica_delays_flushes.py`. A flush waits for both, so only leaving it out of the in-sync set would
help. That would take the second copy from every saved write for speed alone, and a disk can be slow merely from a neighbor's load.
It would also undo [another fix](slow-secondary-never-synchronizes.md), which brings a disk of the same speed back in sync.

With record replication and a free slot, it is now [evicted](../../decisions/slow-disks.md).
