# A rollback just after a pair has shrunk lost a write through the server

Found by a model tester. Release 0.4.0 has it too.

**How it showed.** A guest saved a write through the server while its pair was in sync. Within a second one replica was killed, the other continued alone, and the leader died.
The remaining replica rebooted on a disk from before the write. It served the older data, and its peer, which had the write, was resynchronized from it.

**Cause.** `withFlushCounters` logs no flush counter while the pair is in sync, because the peer is the witness. The `SetMirrorState` that ends that role has no counter either,
so until the next periodic `RecordFlushCounters` only the leader's memory has it.

**Fix.** Every command that shrinks the set carries the highest counter of the leader's writes and of the remaining replica's status, which covers an earlier leader's.
A write that ends while such a command is being proposed logs its own. A separate entry before the shrink would be wrong: if the shrink then failed, the peer could lack that counter.

**Cost.** None for I/O. It applies from cluster version 8.

**Test.** `TestOldDiskCannotHideAWriteFromBeforeAShrink`, and the script `rollback_after_failover_loses_mediated_write`, also with `--promote`.
