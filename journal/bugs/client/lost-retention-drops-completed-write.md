# A completed write is lost with its only retained copy (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A unit rejects a completed write. It is lost if the agent is killed after its runtime directory was deleted, or if a Go client without `RetentionDirectory` closes. The guest is refused, and `Close` returns an error.

**Cause.** The only copy was in the memory of the process that ended.

**Why it is open.** No sync had confirmed the write. Keeping it needs a second copy of each unsynced write, or a `Close` that waits without a limit. No fix was attempted when the script was written.

**Test.** The script `lost_retention_drops_completed_write`, also with `--go-client`, as an expected failure.
