# A failed write later reported lost data

A model tester of the fixes found it. An unaligned write failed with `ErrNoSpace`, another host discarded the range, and the File failed permanently.

**Cause.** The client retains the parts of a write one by one, and counted them as completed although the request had failed.

**Fix.** The failure marks those records, in the retention file too. They are still saved, but dropping them fails no File.

The opposite mistake was found beside it. A rewrite of the log removed a File's record that another File's covered, so dropping that one failed only the second File.
A record now replaces only those of its own File, and a failed one replaces none.

**Tests.** `TestDroppingAFailedWriteFailsNoFile`, `TestRewriteHidesNoLossFromAnotherFile`.

**Cost.** Retention format version 4.

**Rejected.** Removing the records. Some may have reached an uncommitted extent, or the bytes beyond the size, where a later commit would expose them over a saved zeroing.
