# A restart after the last snapshot's deletion keeps the pool's space (open)

Found by a model tester, with failovers of a full pair. Release 0.4.0 has it too.

**How it showed.** After a rollback, a purge and a restart of both replicas, `status` showed no layer and 5% allocated. The file systems stayed full, and the guest's writes got `ENOSPC`.

**Cause.** Freed blocks wait up to 5 s for a checkpoint. A new primary recovers its layers, and so resumes that work, only at the first layer command. None comes once the unit has no layer.

**Test.** The script `restart_after_last_snapshot_keeps_pool_space`.
