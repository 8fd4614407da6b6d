# Stalled large NBD requests block those of other guests (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** Twenty reads of 32 MiB wait for a paused unit. Another guest's read of 32 MiB on a healthy unit waits too, while its small reads complete.

**Cause.** Eight such requests use the shared memory of 256 MiB, and twelve more the reserve of 384 MiB.

**Why it is open.** Any bound on memory has such a number; see [the options](../../decisions/agent-limits.md). No fix was attempted when the script was written.

**Test.** The script `stalled_large_requests_block_other_guests`, as an expected failure.
