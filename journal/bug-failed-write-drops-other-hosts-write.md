# A failed write drops another host's rejected write (open)

A model tester of the fixes found it.

**Cause.** A grant or a `PrepareWrite` breaks other hosts' claims before any data is written.

**Why it stays.** No fix was attempted. An allocation need not break a claim. For a write, the outcome is unknown at that point.

**Test.** The script `failed_write_drops_other_hosts_write`, as an expected failure.
