# A rollback just after a pair has shrunk exposed a deleted image's data

Found by a model tester. Release 0.4.0 has it too.

**How it showed.** The leader zeroed the space of a deleted image on a pair in sync. Within a second the secondary was killed, the primary continued alone, and the leader died.
The primary rebooted on a disk from before the deletion. A new image then read the deleted data in blocks that it had never written.

**Cause.** As for [a write through the server](rollback-after-failover-loses-mediated-write.md), neither the zeroing nor the change of the in-sync set logs the flush counter.

**Fix and cost.** Those of that bug, since a zeroing is a write of the leader too.

**Test.** The script `rollback_after_failover_exposes_deleted_data`.
