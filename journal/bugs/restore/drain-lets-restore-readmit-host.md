# A restore readmitted a host after its recording units were removed

Found by a model tester of the fixes.

## Symptom

After a backup, `host remove` and the replacement of every unit, a restore let the host read images again.

## Cause

The removal was recorded once, so a later unit never had it.

## Fix

`unit remove` records each removed host again on the remaining units. If none answers, it says to repeat `host remove`.

## Test

`TestHostRemovalOutlastsTheUnitThatRecordedIt`.

## Cost

One record per removed host and unit at each `unit remove`.

## Rejected, and remaining

This fix had gaps, and [another](restore-revives-revoked-host.md) has replaced it.
