# A write by the server prevented the removal of a lost unit

Found by a model tester of the servers.

## Symptom

A unit was lost during a trim that the server had to zero. `image delete --force` timed out, and `unit remove` was refused.

## Cause

The write keeps its range until the unit returns or is removed. The removal needs the deletion, whose revocation waited for that range.

## Fix

While a unit of the file is not ready, a revocation takes no range lock. It frees nothing, and a later grant still waits for the write.

## Test

`TestUnitIsGivenUpDuringAWriteByTheServer`.

## Cost

None.
