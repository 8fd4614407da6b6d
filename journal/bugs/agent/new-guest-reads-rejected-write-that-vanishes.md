# A new guest read a rejected write that then vanished

Found by a model tester of lost writes. A restarted guest read the rejected write of its predecessor for 2 s, and then the older data.

## Cause

Rejected records were laid over the reads of every File of the image, without a check that their writer still held it.

## Fix

In an image only the File that wrote them reads them, and only after the server has confirmed that it is still the holder. In an ordinary file, the
server confirms the key.

## Test

`TestRejectedWritesAreNotReadAfterATakeover` in `client`.

## Cost

One call to the leader for each read of rejected records.
