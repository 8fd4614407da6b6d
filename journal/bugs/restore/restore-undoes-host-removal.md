# A restore readmitted a removed host

Found by a model tester of the documents.

## Symptom

A host that was removed after a backup could use its certificate again after the restore, until the operator repeated the removal.

## Cause

Only the servers knew of the removal.

## Fix

From cluster version 3 on, `host remove` adds a record to the reuse log of every unit that answers, and a restore repeats it. The command reports an error if no unit does.

## Test

`TestRestoreKeepsAHostRemoved`.

## Cost

One record per unit. The command returns up to 5 s later while a unit is down; its fence does not wait.
