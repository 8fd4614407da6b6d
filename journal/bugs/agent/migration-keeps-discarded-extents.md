# Discarded extents stayed allocated after a migration

The documents admitted it: up to 256 MiB for each image.

**Cause.** Only the client knows the discards whose deallocation it has deferred, and it forgot them with a recalled layout.

**Fix.** It frees them before it returns the layout.

**Test.** `TestBlockedRequests/RecallFreesDeferredDiscards`.

**Cost.** Such a recall takes one Raft round per 32 ranges, and at most 500 ms, so that a slow server causes no fence.

**What remains.** After a fence or a restart they stay until the next discard. The list is then gone, or nothing proves that no other writer has used
the ranges, and freeing them [could erase a saved write](../metadata/discard-after-image-move-erases-saved-write.md).
Freeing at once would end the leak, at [a tenth of the rate](../../decisions/request-shapes.md) for such guests.
The script `fence_keeps_discarded_extents` shows it, as an expected failure.
