# A fragmented claim drops an untouched write (open)

The documents admitted it, and a script confirms it. While a host is fenced, others write more than 16,384 separate ranges inside its former layout of an
ordinary file. Its unsynced writes in the lowest ranges are then dropped, although nobody has touched them. Its syncs fail, and no saved data is lost.

**Cause.** A claim has at most 16,384 ranges.

**Why it is open.** Only the silent host knows where its unsynced writes are. An exact answer therefore needs one range for each foreign write, without a
bound. These designs were considered, and none was built:

- Making the other writers wait at the limit lets a dead host block them permanently.
- Forgetting a foreign write in place of a claimed range lets the replay overwrite saved data.
- More rows per claim only move the bound to the host's 1,048,576 ranges, and let the claim of one dead process use up those of its whole host.
- A client that holds at most 128 MiB of write layouts per file could not reach the limit, but would need a LAYOUTGET for most random writes.

**Test.** The script `fragmented_claim_drops_untouched_write`, as an expected failure.
