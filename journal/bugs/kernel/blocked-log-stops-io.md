# A blocked log stopped I/O

A model tester of the project's records found it. While nothing read a node's standard error, the next record blocked the recovery that wrote it, and guests hung.

**Cause.** Records were written synchronously, some under locks.

**Fix.** Ported from 4f7b2f8, without its warning in `status`. A goroutine writes the records from a queue of 1 MiB, and the rest are dropped and counted.
A record waits up to 10 ms for an idle output, so that a working log seldom lacks the last record before a crash.

**Test.** `TestBlockedLogDropsRecordsAndReportsThem`.

**Cost.** A crash can lose the records that were queued. Nothing else was tried.
