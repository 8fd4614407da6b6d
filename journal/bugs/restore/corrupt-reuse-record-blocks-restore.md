# One corrupt record made a restore give up a mirrored unit

Found by a model tester of the operator's tools.

## Symptom

With one flipped bit in the primary's reuse log, the restore offered only `--lost-unit`, beside an intact secondary.

## Cause

It read only the replica that it had chosen.

## Fix

A failed read is repeated on the other replica, if that is synchronized in the same epoch and has had every flush.

## Test

`TestRestoreReadsACorruptRecordFromTheMirror`.

## Cost

None.
