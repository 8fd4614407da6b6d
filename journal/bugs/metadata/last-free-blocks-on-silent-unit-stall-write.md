# A first write waits for free blocks on a silent unit (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** In a full pool, an image is deleted just after its unit has fallen silent. A first write on another unit gets neither space nor `ENOSPC`.

**Cause.** The pool has free blocks, but they cannot be zeroed or allocated until the unit returns.

**Why it is open.** `ENOSPC` [would break two promises](pending-write-turns-enospc-into-hang.md). No further fix was attempted.

**Test.** The script `last_free_blocks_on_silent_unit_stall_write`, as an expected failure.
