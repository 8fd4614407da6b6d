# A growth across a fence showed the fenced host's append

A model tester of open leads found it. A WRITE beyond the size waited for a unit, another host was fenced meanwhile, and the WRITE then exposed that
host's unsynced append.

**Cause.** The leader looked for an abandoned append before each attempt, and nothing checked again when the size was logged.

**Fix.** From cluster version 3, the fence marks the file's tail as stale, and every command that grows a file or grants a write layout beyond its
size fails with a temporary error while it is. The leader then zeroes the tail and repeats the request. See [the interrupted
append](interrupted-append-reappears-on-growth.md).

**Test.** `TestGrowthAcrossAFenceHidesTheUncommittedAppend`.

**Cost.** A write that races with a fence is written twice, and the first growth after a fence takes one more log entry. Nothing else was tried.
