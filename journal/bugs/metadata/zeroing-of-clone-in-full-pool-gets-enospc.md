# A clone's NO_HOLE zeroing gets ENOSPC in a full pool

A model tester found it in the fix of [a freed preallocation](../client/snapshot-deletion-frees-range-preallocated-after-discard.md). Release 0.4.0 passes the script.

**Symptom.** A clone could overwrite 4 MiB again in a full pool, but a NO_HOLE zeroing of that range got `ENOSPC`.

**Cause.** Its allocation reaches the server, where `CheckCapacity` does not count the extents that a clone inherits.

**Fix.** That change is reverted, so the client again completes the allocation of cached, committed extents itself. `CheckCapacity` is unchanged, so an allocation that does reach the server can still fail.

**Test.** The script `zeroing_of_clone_in_full_pool_gets_enospc`.
