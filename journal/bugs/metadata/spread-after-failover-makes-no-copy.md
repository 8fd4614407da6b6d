# A spread during a failover makes no copy (open)

`.ci/nightly` found it, in seed 29 of `TestClonesOfASpreadSnapshotEqualItAfterCrashesAndWritesToACopy`.

**Symptom.** The leader lost power during the first step. The next leader reported the spread as done, with no copy, and the test panicked on the copy that it had not opened.

**Cause.** `FindSpreadStep` skips units that are not in service, as documented, and a new leader has none in service at first. The command does not name them.

**Test.** None shows it. That test now repeats the step until it has written to a copy, as the manual advises.
