# A deleted runtime directory gave EIO

Found by a model tester of earlier reports. After the directory of a running agent was deleted, the first write to each image failed, and a closed
image stayed attached.

## Cause

Creating a log needed the directory, and closing one failed on its missing file.

## Fix

The client creates the directory, its lock and its history file again before it creates a file there, and a missing file does not fail a close. The
absence of the directory is no longer the evidence of lost logs: see [the deleted log](../client/deleted-retention-file-loses-writes.md).

## Test

`TestDeletedRetentionDirectoryIsCreatedAgain` in `client`.

## Cost

One `stat` for each new log or marker.
