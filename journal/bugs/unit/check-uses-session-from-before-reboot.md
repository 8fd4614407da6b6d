# `fencefs check` reported a problem right after a unit's reboot

`test/cluster` found it in 3 of 500 seeds.

**Symptom.** `status` was healthy, and `check` said "unit unit1: cannot be checked: iSCSI session lost". A second `check` passed.

**Cause.** A machine that loses power closes no connection. The leader's data session was idle, so the check's first command was the first to meet the reset.

**Fix.** After a lost session, the check of that unit waits for a new one and starts again, once.

**Test.** `TestCheckSucceedsRightAfterAUnitsReboot` in `test/cluster`.
