# Guests could make a `backup --server` expire

Found by a model tester of the operator's tools.

## Symptom

On a running cluster, a guest's trims wrapped the reuse log past such a backup within 90 s.

## Cause

It needs no leader, and so told none to limit the rate of the reuse logs.

## Fix

If there is a leader, the command has it record the backup after the file is saved. That no longer closes an open record with batch numbers: a leader that is behind would hide the later batches from a restore.

## Test

`TestBackupOfARunningServerIsProtected`.

## Cost

One request.
