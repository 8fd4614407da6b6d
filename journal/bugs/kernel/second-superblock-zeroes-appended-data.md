# A write erased a second mount's append

Found by a model tester of the recent fixes. A locked O_DIRECT write of 100 bytes replaced 3,996 bytes that another mount of the same host
had appended and synced.

**Cause.** The server assumed that the client which grows a file knows its size. Two mounts with different options are one client with two
cached sizes.

**Fix.** A Linux open-owner names its superblock. While a client has a file open through several, its own growth sets `Open.OutdatedSize`
too, and its truncation does not clear it.

**Test.** `TestAppendOutdatesTheSizeInAnotherSuperblock`.

**Cost.** That host's I/O beyond the previous size goes through the server until it closes the file. Not covered, from reading:
`truncate(2)` by path through a mount that does not have the file open names no superblock, and counts as the other mount's.
