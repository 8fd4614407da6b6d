# A reader's disconnect stopped a guest during a server outage

Found by a model tester of recorded histories. With all servers down, the overwrites and reads of a guest hung as soon as a read-only export of its
image on the same host was closed.

## Cause

A close was a step, which blocks all Files of the image, and it called the server.

## Fix

A File that is no writer, and leaves the layouts to another File, closes in the background once its own requests have completed.

## Test

`TestReadersCloseDoesNotBlockOthersWithoutAServer` in `client`.

## Cost

None.
