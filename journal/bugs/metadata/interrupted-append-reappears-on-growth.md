# An uncommitted mediated append appeared when the file grew

A model tester of the servers found it. A leader died between the data of an append and the entry with its size. A later growth showed the data
instead of zeros.

**Cause.** An append inside a committed extent had no log entry before its data, so no later leader knew of it.

**Fix.** From cluster version 3, a file's first mediated append of a term logs that term. In any later term the tail is stale: the file cannot grow
until the leader has zeroed what lies beyond the size. An append that fails within its term makes the tail stale too.

**Test.** `TestGrowthHidesAnInterruptedMediatedAppend`.

**Cost.** One log entry per appended file and term, and one zeroing at its first growth after a leader change.

**Rejected.** Logging the end of each append doubles its entries, and makes concurrent appends wait for each other, since one in flight looks like an
interrupted one.
