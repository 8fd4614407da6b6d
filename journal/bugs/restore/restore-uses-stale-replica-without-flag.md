# A restore took a stale replica beside an unmounted disk

Found by a model tester of the operator's tools.

## Symptom

The only current replica booted without its disk. The restore used the out-of-sync one with no flag, and overwrote the current disk when it returned.

## Cause

Only a silent replica counted as a risk. One that answered from an empty or old disk was taken as proof that nothing newer existed.

## Fix

Every unusable replica needs `--lost-replica`, unless the backup itself shows it as outdated, or the chosen replica is a running primary that nothing has replaced.

## Test

`TestRestoreNamesAReplicaWithoutItsDisk`.

## Cost

A replica whose disk is really lost needs the flag even if it runs.
