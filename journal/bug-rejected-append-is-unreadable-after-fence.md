# A rejected append is unreadable after a fence (open)

A model tester of the fixes found it.

**Cause.** A read of rejected records first proves that the claim is intact. That request zeroes the file's tail, which the full disk refuses.

**Why it stays.** No fix was attempted. The proof needs a request that changes nothing.

**Test.** The script `rejected_append_is_unreadable_after_fence`, as an expected failure.
