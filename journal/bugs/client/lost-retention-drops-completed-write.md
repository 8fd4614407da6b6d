# A completed write is lost with its only retained copy (in the fault model)

Known from the code or the design, and reproduced by a model.

**Symptom.** A unit rejects a completed write. It is lost if the agent is killed after its runtime directory was deleted, or if a Go client without `RetentionDirectory` closes. The guest is refused, and `Close` returns an error.

**Cause.** The only copy was in the memory of the process that ended.

**Why it stays.** No sync had confirmed the write. Keeping it needs a second copy of each unsynced write, or a `Close` that waits without a limit. Completing a write only once a unit has it would also do, but makes every write of a guest wait for a flush, to keep data that no promise covers.

**Test.** The script `lost_retention_drops_completed_write`, also with `--go-client`, as an expected failure.
