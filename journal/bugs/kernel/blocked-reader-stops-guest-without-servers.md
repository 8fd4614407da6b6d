# A tool's waiting read stopped a guest during a server outage

Found by a model tester of the fixes. The read waited for its role check. An overwrite of that block by the guest waited behind it, and so did the
next flush.

## Cause

Mutations were ordered behind the reads of every File of the image on that host.

## Fix

In an image, a request passes a read of another File that waits for a server. That read may return newer data, as it may on another host.

## Test

`TestReadersRoleCheckDoesNotBlockOthersWithoutAServer` in `client` now overwrites the block of the read.

## Cost

None.
