# A snapshot's deletion frees a range that was preallocated after a discard (open)

A model tester found it in a run with random zeroings and snapshots. Release 0.4.0 freed every preallocated range.

**Symptom.** After a snapshot, a guest discarded its image, read it, and zeroed it with NO_HOLE. The snapshot's deletion freed all of it.

**Cause.** `recordLayeredDiscards` sees only cached extents, and the snapshot's recall had emptied the cache. The read fetched them again, so the allocation did not reach the server, which kept its record of the discard.

**A failed attempt.** The client kept no record of discards, and sent every allocation of an extent with a handle to the server. That fixed the script, but such a zeroing and every later flush then
[waited during an outage](zeroing-after-snapshot-needs-server.md), and [a clone's got `ENOSPC` in a full pool](../metadata/zeroing-of-clone-in-full-pool-gets-enospc.md). We reverted it.
A real fix lets the grant mark the extents that have a record of a discard.

**Test.** The script `snapshot_deletion_frees_range_preallocated_after_discard`.
