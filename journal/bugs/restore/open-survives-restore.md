# An open survived a restore

Found by a model tester of the clients.

## How it showed

After a restore, a Linux host's old descriptor read zeros in place of its synced data, and its writes landed.

## Cause

A restore deletes all clients, but keeps the file ids. The client opened the file again by its filehandle.

## Fix

A stock client's filehandles [name their history](../kernel/old-mount-writes-into-new-cluster.md).

## Test

`TestFilehandleOfAnotherHistoryIsStale` in `internal/server/nfsd`.

## Cost

A mount of a subdirectory has to be repeated after a restore.
