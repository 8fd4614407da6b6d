# A write erased saved bytes after `truncate(2)` through a second mount

A model found it by reading, as a remainder of [the second mount's append](second-superblock-zeroes-appended-data.md). On Linux 6.12, one mount kept a
file of 100 bytes open. Another grew it by path, and wrote and synced the new bytes. A locked write of the first 100 then replaced the next 3,996.

**Cause.** `_nfs4_do_setattr` sends the anonymous stateid for a path, and nothing else in the request names a superblock. The server took the only
superblock with an open for the one that had learned the size.

**Fix.** From cluster version 4, a size that is set with a special stateid counts as another host's for the client's Linux opens.

**Test.** `TestTruncationByPathOutdatesTheSizeOfEveryOpen`.

**Cost.** A host that grows a file by path while it has it open sends I/O beyond the previous size through the server, until it closes the file.
That includes a host with one mount. `truncate(1)` and `fallocate` use a descriptor, and are not affected.

**Rejected.** Counting a client's mounts by its PUTROOTFH requests: they are not logged, so a new leader would not know the count.
