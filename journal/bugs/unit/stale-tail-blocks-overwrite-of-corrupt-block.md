# A stale tail kept a corrupt last block from being overwritten

A model tester of the fixes found it. It was never released.

**Cause.** The fix of [the interrupted append](../metadata/interrupted-append-reappears-on-growth.md) zeroes the rest of the last block before any growth,
which needs the old block.

**Fix.** A write that covers the block replaces it first. The first fix skipped the block, [which was wrong](repaired-tail-block-shows-stale-data.md).

**Test.** `TestCorruptLastBlockWithAStaleTailCanBeOverwritten`.

**Cost.** One more write.
