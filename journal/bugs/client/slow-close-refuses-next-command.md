# A close that frees unused ranges makes the next command fail (open)

A model tester found it by comparing timeouts. Release 0.4.0 does not have it.

**Symptom.** Right after `qemu-img convert -n` of a file with 1,000 holes had exited, `image rename` and `image delete` failed with "is in use".

**Cause.** `freeUnusedRanges` delays the close for up to 3 s. `retryWhileInUse` waits only 1 s, even for a user that is ending.

**Test.** The script `slow_close_refuses_next_command`.
