# Sequential writes leave unwritten extents allocated

Known from the design, and reproduced by a model.

**Symptom.** Up to 64 MiB beyond the last write stays allocated.

**Cause.** The client allocates ahead of a sequential run. Its first write commits the whole extent, so the return of the layout does not free the unwritten part.

**Fix.** The client lists that part, and frees at the close what no write or allocation has used, [as for a zeroing](../agent/unmapping-zero-write-keeps-space.md). An extent from `Allocate` is never listed, since it is committed already.
Committing only what was written would have been simpler, but costs a Raft entry for each 4 MiB of a guest that syncs, instead of one for up to 64 MiB.

**Cost.** One deallocation at such a close.

**What remains.** The list is lost with the layout: at a recall, a fence or a restart of the agent.

**Test.** The subtest `UnusedRanges` in `client`, and the script `sequential_writes_keep_unwritten_extents`.
