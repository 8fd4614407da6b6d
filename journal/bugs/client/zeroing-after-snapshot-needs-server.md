# A NO_HOLE zeroing after a snapshot needs a server

A model tester found it in the fix of [a freed preallocation](snapshot-deletion-frees-range-preallocated-after-discard.md). Release 0.4.0 does not have it.

**Symptom.** While the only server was paused, a guest zeroed a committed block of an image with a snapshot. That request and the next flush waited for the server.

**Cause.** `startAllocation` called the server for every extent that has a handle, even if no discard had preceded it.

**Fix.** That change is reverted, so the freed preallocation is open again.

**Test.** The script `zeroing_after_snapshot_needs_server`.
