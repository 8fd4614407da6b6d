# A second connection got the size from before a resize

Found by a model tester of earlier reports. A process that had an image open connected again after the image had grown, and got the old size.

## Cause

The handshake used the cached size of the File that the two connections share.

## Fix

Each NBD handshake asks the servers. If none answers within 2 s it uses the last size that it fetched, so that a guest can reconnect during an outage.

## Test

`TestExportInformationAgreesWithTheOpenExport` in `test/agent` now requires the new size.

## Cost

One GETATTR per handshake, and up to 2 s for each option during an outage.
