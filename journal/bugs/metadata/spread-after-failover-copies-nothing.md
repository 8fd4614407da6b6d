# A spread just after a failover reported success without a copy

**Found by** one seed in 166 of `TestClonesOfASpreadSnapshotEqualItAfterCrashesAndWritesToACopy`.

**How it showed.** The leader lost power during `snapshot spread`. Its successor answered the repeated request with `done`, although no copy existed. No data was affected, but all later clones used one unit.

**Cause.** `FindSpreadStep` skipped each unit that was not ready. A new leader has taken over no unit at first.

**Fix.** It skips only the units that are out of service. If the only remaining ones are not ready, the request fails and names one.

**Cost.** Such a command has to be repeated.

**Test.** `TestSpreadIsNotDoneBeforeANewLeaderHasTakenOverTheUnits`.
