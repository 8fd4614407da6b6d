# A NO_HOLE zeroing after a snapshot needs a server (open)

A model tester found it in the fix of [a freed preallocation](snapshot-deletion-frees-range-preallocated-after-discard.md). Release 0.4.0 does not have it.

**Symptom.** While the only server was paused, a guest zeroed a committed block of an image with a snapshot. That request and the next flush waited for the server.

**Cause.** `startAllocation` calls the server for every extent that has a handle, even if no discard has preceded it.

**Test.** The script `zeroing_after_snapshot_needs_server`.
