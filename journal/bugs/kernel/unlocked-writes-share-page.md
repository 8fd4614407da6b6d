# Linux hosts that write one page without locks erase each other's bytes (in the fault model)

A model found it among the documents' exceptions.

**Cause.** In Linux 6.12.124, `nfs_can_extend_write` widens a buffered write to its whole cached page, unless the file has a lock, `O_DSYNC`, or the mount
option `noalignwrite`. The WRITE then carries the stale bytes as data.

**Why no fix is possible.** Refusing layouts of a file that two hosts write does not help: the script reproduces it between two hosts without layouts. The
request equals that of a program which means to write those bytes. A server can invalidate a cache only by recalling a delegation, and two writers cannot
both hold one. RFC 8881 §10.3.2 requires locks here.

A three-way merge against the bytes that the server last sent to that host was considered too. It would drop the write of a program that
restores those bytes on purpose after another host's change, which sends the same request.

**Test.** The script `kernel/unlocked_writes_share_page`, as an expected failure. It passes with locks.
