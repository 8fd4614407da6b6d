# A completed write to a corrupt block could not be read

Found by a model tester of recorded histories. A guest wrote one sector of a corrupt block. A read of exactly that sector gave EIO.

## Cause

The client read the whole range through the server before it laid the rejected records over it.

## Fix

It reads only the parts that no record covers.

## Test

`TestRejectedWriteToACorruptBlockIsReadable` in `client`.

## Cost

A read with several uncovered parts takes a call for each.
