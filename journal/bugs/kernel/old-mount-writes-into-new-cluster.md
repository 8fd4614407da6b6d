# An old descriptor wrote into an image of a new cluster

Found by a model tester of the clients.

## How it showed

A Linux host had a file open while all disks were lost and a new cluster was founded. Its next write replaced block 0 of an unrelated image.

## Cause

A filehandle held only the file id, and ids restart at 2. Own clients compare history ids, but a stock client has none.

## Fix

From cluster version 3, the id in a stock client's filehandle is XORed with the history id, with the top bit set. A handle of another history then names no
file. The root keeps its handle, so a mount survives. Files that exist at the upgrade keep theirs until the next restore, because `nfs_find_actor` takes a
changed handle for another inode, with a second page cache.

## Test

`TestStockHandlesSurviveAnUpgradeButNoNewHistory` in `internal/metadata`; `TestFilehandleOfAnotherHistoryIsStale` in `internal/server/nfsd`.

## Cost

One more counter in the snapshot. A mount of a subdirectory has to be repeated after a restore.

## What failed or was rejected

A random first file id would separate clusters, but not a restore from its predecessor.
