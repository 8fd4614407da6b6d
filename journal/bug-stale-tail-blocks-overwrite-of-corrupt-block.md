# A stale tail kept a corrupt last block from being overwritten

A model tester of the fixes found it. It was never released.

**Cause.** The fix of [the interrupted append](bug-interrupted-append-reappears-on-growth.md) zeroes the rest of the last block before any growth,
which needs the old block.

**Fix.** After a medium error, only the whole blocks are zeroed. The corrupt block shows no bytes until it is overwritten whole.

**Test.** `TestCorruptLastBlockWithAStaleTailCanBeOverwritten`.

**Cost.** If that error was transient on every replica, and an append into that very block was interrupted, its bytes can still appear.
