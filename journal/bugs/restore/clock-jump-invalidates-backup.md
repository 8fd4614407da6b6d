# A clock jump ended the protection of a backup

Found by a model tester of the core.

## Symptom

With the leader's clock 26 hours ahead, a trimming guest wrapped the reuse log past a backup of a minute before.

## Cause

A backup's age came from the leader's wall clock alone.

## Fix

From cluster version 3 on, leaders also log the time that passes by their monotonic clocks, and the smaller age counts.

## Test

`TestClockJumpEndsNoBackupProtection`.

## Cost

One log entry every 10 s for a day after a backup. Time without a leader does not count, so the rate limit can last longer.
