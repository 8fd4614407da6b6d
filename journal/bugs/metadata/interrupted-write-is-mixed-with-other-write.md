# A retransmitted WRITE was mixed with another host's

A model tester of the recent fixes found this regression of [the fix for interrupted writes](../client/interrupted-write-takes-effect-twice.md). A WRITE that changed one sector
of its range never landed. Another host replaced the range, and the retransmission then wrote only that sector.

**Cause.** Sectors that matched beforehand counted as landed. Judging whole commands unless the unit had restarted hid that only for one command on one of the cluster's own units.

**Fix.** The leader reads the range first, and logs which sectors do not change. Nothing counts as landed unless another one matches. The rule about restarts is gone.

**Test.** `TestAbortedWriteIsRepeatedWhole`, and the script `interrupted_write_is_mixed_with_other_write`.

**Cost.** Each write or zeroing of an ordinary file through the server first reads as many bytes.
