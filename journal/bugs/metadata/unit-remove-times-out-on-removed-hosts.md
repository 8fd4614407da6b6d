# `unit remove` timed out on removed hosts

A model tester of the operator's tools found it. While another unit was down, the command took 5 s per removed host, and failed from 13 hosts on.

**Cause.** It recorded each removal again, and waited for the dead unit each time.

**Fix.** The leader [writes missing records in the background](../restore/restore-revives-revoked-host.md). The command waits at most 5 s, and only for units that answer.

**Test.** `TestUnitRemovalDoesNotWaitForADeadUnit`.
