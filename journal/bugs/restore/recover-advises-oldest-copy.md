# `recover` advises the oldest retired copy (open)

Found by a model tester.

**Symptom.** A unit had two retired copies when its primary's disk was lost. `fencefs recover` printed `--old-replica` for the older one. The restore
accepted it and never named the newer copy, which answered. The guest lost 96 MiB that it had saved on two replicas.

**Cause.** `describeOutdatedCopies` takes the first slot by name. `explainRisk` reports no superseded replica, even one that is newer than the chosen old disk.

**Test.** The script `recover_advises_oldest_copy`, as an expected failure.
