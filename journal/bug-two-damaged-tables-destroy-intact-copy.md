# Two damaged tables destroy an intact copy (open)

**Found by** the model that fixed `bug-stream-reset-destroys-intact-copy.md`. Sectors of `index` and `tags` are zeroed for the same blocks and a resynchronization compares them. Those blocks give `EIO` on both
replicas. By the code, 0.3.0~pre3 takes them for holes.

**Cause.** Two tables say "hole", and the copy names a real write. A discard whose write to `copies.v1` was lost leaves the same three values, and a secondary that missed it has the same block.

**Why it stays.** Accepting the secondary's block would return discarded data in that second case. The record of the discard cannot decide, because the log does not keep it.

**Test.** The script `two_damaged_tables_destroy_intact_copy`, as an expected failure.
