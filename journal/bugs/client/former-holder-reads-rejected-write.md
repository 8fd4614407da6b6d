# A former holder read its own rejected write

Found by a model tester of the connectors. After `image move`, the old guest read its unsaved write for up to 2 s, although its successor had saved
other data.

## Cause

Rejected records were laid over the reads of every File of the image, without a check that their writer still held it.

## Fix

In an image only the File that wrote them reads them, and only after the server has confirmed that it is still the holder. In an ordinary file, the
server confirms the key.

## Test

`TestRejectedWritesAreNotReadAfterATakeover` in `client`.

## Cost

One call to the leader for each read of rejected records.
