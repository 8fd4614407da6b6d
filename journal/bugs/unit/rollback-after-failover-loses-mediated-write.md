# A rollback just after a pair has shrunk loses a write through the server (open)

Found by a model tester. Release 0.4.0 has it too.

**How it showed.** A guest saved a write through the server while its pair was in sync. Within a second one replica was killed, the other continued alone, and the leader died.
The remaining replica rebooted on a disk from before the write. It served the older data, and its peer, which had the write, was resynchronized from it.

**Cause.** `withFlushCounters` logs no flush counter while the pair is in sync, because the peer is the witness. The `SetMirrorState` that ends that role has no counter either,
so until the next periodic `RecordFlushCounters` only the leader's memory has it.

**Test.** `test/reproductions/testdata/rollback_after_failover_loses_mediated_write.py`, also with `--promote`.
