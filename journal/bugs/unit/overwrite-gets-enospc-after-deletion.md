# An overwrite gets ENOSPC for space that a finished command is freeing

CI found it, as a rare failure of `rollback_on_full_disk_blocks_image`, and so did a model tester.

**Symptom.** On a full unit, `snapshot rollback` and `snapshot purge` returned, and the guest's next write got `ENOSPC`. The same followed the deletion of another image, or a discard there.

**Cause.** Only allocations waited for returning space. A first overwrite takes its block from the unit's pool, and the unit rejects it until the cleanup has run, and until the leader has sent the new limit.

| Option | Result |
|---|---|
| The command returns once the space is free | It takes minutes for a large image, so it needs a timeout, after which the bug remains. Not built |
| The write waits at the leader, or gets `NFS4ERR_DELAY` | A deadlock: the cleanup recalls the writer's layout, which the client keeps until its writes are saved or rejected. Not built |
| The client also returns its layout after any `NFS4ERR_DELAY` | A migration during a unit's failover would leave completed writes behind. Not built |
| **A rejection with a status of its own, which the client repeats** | Chosen. The client already returns its layout while it keeps rejected writes |

**Fix.** A client sends rejected writes through the leader. If they lack space, and the metadata has a deletion or a cleanup on the image's units whose last step has not failed, the leader answers `NFS4ERR_DQUOT`.
The client keeps the writes, answers recalls, and repeats them instead of failing its syncs. Otherwise the leader sends the pools' limits and writes once more, and only that result is final.
An allocation of such a write gets the same status, since it blocked the cleanup's recall in the same way.

**Cost.** None until a write is rejected. Then one control request for each unit, and one more write. `ENOSPC` comes only after the running cleanups, even if those free nothing. [Later requests pass the sync](../client/wait-for-cleanup-blocks-reads.md), except for a close.

**Limits.** Linux hosts do not wait. A file system that is smaller than its unit gets the space of freed extents only when they are zeroed, which no write waits for.

**Tests.** `test/cluster/returning_space_test.go`, and the script `overwrite_gets_enospc_after_deletion`, also with `--image`.
