# A close that freed unused ranges made the next command fail

A model tester found it by comparing timeouts. Release 0.4.0 does not have it.

**Symptom.** Right after `qemu-img convert -n` of a file with 1,000 holes had exited, `image rename` and `image delete` failed with "is in use".

**Cause.** `freeUnusedRanges` delays the close for up to 3 s. `retryWhileInUse` waits only 1 s, even for a user that is ending.

**Fix.** A close frees only the 32 longest ranges, in one round of calls. A shorter timeout was rejected, because the freed space would then depend on the load.

**Cost.** The other ranges stay allocated, as all did in 0.4.0. That round still waits up to 3 s for a unit that is down.

**Test.** `TestCloseDefersOnlyTheLongestUnusedRanges`, and the script `slow_close_refuses_next_command`.
