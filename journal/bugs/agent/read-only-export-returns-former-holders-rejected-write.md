# A read-only export returned a former holder's rejected write

Found by a model tester of lost writes, and by a model tester of recorded histories. After a migration during a full disk, an export on the old host
returned the unsaved write instead of what the new holder had saved.

## Cause

Rejected records were laid over the reads of every File of the image, without a check that their writer still held it.

## Fix

In an image only the File that wrote them reads them, and only after the server has confirmed that it is still the holder. In an ordinary file, the
server confirms the key.

## Test

`TestRejectedWritesAreNotReadAfterATakeover` in `client`.

## Cost

One call to the leader for each read of rejected records.
