# A restart after the last snapshot's deletion keeps the pool's space

Found by a model tester, with failovers of a full pair. Release 0.4.0 has it too.

**How it showed.** After a rollback, a purge and a restart of both replicas, `status` showed no layer and 5% allocated. The file systems stayed full, and the guest's writes got `ENOSPC`.

**Cause.** Freed blocks wait up to 5 s for a checkpoint. A new primary recovers its layers, and so resumes that work, only at the first layer command. None comes once the unit has no layer.

**Fix.** The SET LAYERS that erases the last row runs that checkpoint itself, and empties the spare area. The leader forgets the layer only afterwards, so after an earlier restart it sends another layer command.
Recovering at every start would also cover a second restart within 5 s, and what 0.4.0 has left, but would add I/O to each failover of a unit that never had a layer. `fencefs check` returns that space.

**Cost.** That command lasts one checkpoint longer.

**Test.** `TestErasureOfTheLastLayerReturnsItsSpaceAtOnce`, and the script `restart_after_last_snapshot_keeps_pool_space`.
