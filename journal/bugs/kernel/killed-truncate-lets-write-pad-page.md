# A write stored process memory after a killed `ftruncate`

A model tester of the connectors found it. A process got SIGTERM in an `ftruncate` that grew a file. Another's O_DIRECT write of the former last sector
then stored 3,584 bytes of its memory behind it.

**Cause.** That of [the concurrent append](own-append-lets-direct-write-pad-page.md). Linux discards the reply of a killed caller, and keeps the old size.

**Fix.** From cluster version 4, SETATTR and ALLOCATE withhold such pages as a WRITE does. A Linux host's truncation no longer lifts any restriction.

**Test.** `TestTruncationMayLeaveTheCachedSizeUnchanged`.

**Cost.** Only a close restores direct I/O to those pages, and to those by which another host has grown the file.
