# A deleted file on a silent unit turned ENOSPC into a wait

A model tester of the core found it in 0.3.0~pre2. In a full pool, a guest on a healthy unit waited for the space of a deleted file, whose reclaim waited for a mediated write to a silent unit.

**Cause.** The state machine knows a file's layouts but not the leader's holds, and took a deleted file without layouts for reclaimable.

**Fix.** From cluster version 4, space is on its way back only if every unit of the deleted file is in service.

**Test.** `TestDeletedFileOnASuspendedUnitDelaysNoAllocation`.

**Not changed.** With `--without-write` the reclaim succeeds, and the pool's only free blocks are on the silent unit. The write then waits for that unit:
`ENOSPC` is promised only when no block is left. With 0.3.0~pre4 the reclaim also succeeded in 2 of 4 runs with the write, probably because that now gets a delay status before it sends data.

**Cost.** `ENOSPC` can precede the reclaim of such a file by a moment.
