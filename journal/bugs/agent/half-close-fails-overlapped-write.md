# A held-back write of a half-closed NBD connection gets `EIO` (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A connection half-closes with a write behind 64 MiB of unanswered reads. Another connection of the process writes that block, and the first write fails.

**Cause.** The agent has not yet read the first write, and executing it later would replace the newer one.

**Why it is open.** It is what remains after [an earlier fix](half-close-fails-unrelated-writes.md). No further fix was attempted.

**Test.** The script `half_close_fails_overlapped_write`, as an expected failure.
