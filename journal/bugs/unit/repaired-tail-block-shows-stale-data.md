# A repaired last block showed bytes from beyond the old size

A model tester of the core found it in 0.3.0~pre2. A file grew while its last block was corrupt and the secondary was down. After the repair, the grown range showed a fenced host's append.

**Cause.** [An earlier fix](stale-tail-blocks-overwrite-of-corrupt-block.md) skipped an unreadable block and then declared the tail clean. It inferred that only an overwrite could make the block readable.

**Fix.** The tail stays stale, and the state machine refuses whatever would expose it. A write that covers the block replaces it and then cleans the tail, under one hold.
A write layout is unavailable, so that an image stays writable through the server. A truncation whose zeroing is rejected now succeeds, since it has taken effect.

**Test.** `TestUnreadableStaleTailRefusesOnlyGrowth`.

**Cost.** Until the block is repaired, overwritten or truncated away, the file cannot grow, and an image's writes are mediated.
