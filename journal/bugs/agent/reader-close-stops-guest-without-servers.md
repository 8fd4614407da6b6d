# A reader's disconnect stopped a guest during a server outage

Found by a model tester of recorded histories. With all servers down, the overwrites and reads of a guest hung as soon as a read-only export of its
image on the same host was closed.

## Cause

A close was a step, which blocks all Files of the image, and it called the server.

## Fix

A File that is no writer, and leaves the layouts to another File, closes in the background once its own requests have completed.
The check of the role before the first read of such a File was a step too, and is now a call that blocks only that read.

## Test

`TestReadersCloseDoesNotBlockOthersWithoutAServer` and `TestReadersRoleCheckDoesNotBlockOthersWithoutAServer` in `client`.

## Cost

None. An open is still a step: if an outage begins between its lookup and its OPEN, the other Files of the image wait for a server.
