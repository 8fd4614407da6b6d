# `backup --server` could hold an allocation that was never committed

A model tester of the fixes suspected it from the code. It was not reproduced on a running cluster.

**Cause.** Without a leader, the backup includes [the end of the log](server-backup-lacks-committed-entry.md). If the other servers then continue without
those entries, they give the same zeroed blocks to another image. No reuse record shows that, so a later restore would expose that image's data.

**Fix.** The backup marks each unit on which such an entry allocates. If that unit has had a later leader, the restore names its images and needs a flag.
Unmapping the blocks was rejected: usually the entries were committed, and the blocks hold flushed writes. An uncommitted deletion stays in the backup, since its outcome was never reported.

**Test.** `TestUnconfirmedAllocationIsARiskAfterALaterLeader`.

**Cost.** One field in a backup of cluster version 4, and a flag that is usually needless.
