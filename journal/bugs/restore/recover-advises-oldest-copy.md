# `recover` advises the oldest retired copy

Found by a model tester.

**Symptom.** A unit had two retired copies when its primary's disk was lost. `fencefs recover` printed `--old-replica` for the older one. The restore
accepted it and never named the newer copy, which answered. The guest lost 96 MiB that it had saved on two replicas.

**Cause.** `describeOutdatedCopies` takes the first slot by name. `explainRisk` reports no superseded replica, even one that is newer than the chosen old disk.

**Fix.** `recover` lists the copies that answer by the last epoch in which they were complete, newest first, and then the silent ones. A restore onto an old copy names each later one,
also a silent one, as a risk. It costs one `--lost-replica` for each.

**Test.** The script `recover_advises_oldest_copy`, and `TestOutdatedCopiesAreListedNewestFirst` in `internal/server/healing`.
