# A failed write later reports lost data (open)

A model tester of the fixes found it.

**Cause.** The client retains the parts of an unaligned write, and counts them as completed although the request has failed.

**Why it stays.** No fix was attempted. A failed request's records should be removed, or be dropped without an error.

**Test.** The script `failed_write_reports_data_loss`, as an expected failure.
