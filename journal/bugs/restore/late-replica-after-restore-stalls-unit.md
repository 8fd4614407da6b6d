# A late replica and a late server stall a unit after a restore (open)

A model tester found it by attacking the fix of [the late server](late-server-after-restore-stalls-unit.md).

**How it showed.** Two pairs were restored with `--lost-replica`. A replica of the other pair was paused until 3 s after the election, which the third server missed too.
The first unit stayed out of service, although every server and three of four replicas answered, and `recover` blamed a silent server.

**Cause.** The first witness set is announced with disk 0 for each replica that has been silent for 1.2 s. Such a member never counts in `isOverHalf`, even after its return.
If they are half of the set, it can be neither confirmed nor replaced.

**Test.** The script `late_replica_after_restore_stalls_unit`, which depends on a race.
