# A flush that only the secondary completed misled a repair

**Found by** a model tester of the fixes. After one damaged `tags` sector, a repair revived a fenced host's write. With `--promotion`, it invalidated 256 saved blocks.

**Cause.** The repair relied on flush counters and on records of unflushed blocks. After such a flush, the secondary's record lacked the write, and the former primary counted as an old disk.

**Fix.** [That of the stream reset](stream-reset-destroys-intact-copy.md). It also ends two unreproduced leads, since their code is gone: a false "peer is ahead" after an interrupted
resynchronization, and a fenced write into a hole.

**Test.** `TestPairMatchesItsModel`, and the script `half_completed_flush_misleads_repair` with and without `--promotion`.

**What failed.** Distrusting a peer that is a flush ahead [destroyed saved data](power-loss-in-flush-destroys-intact-copy.md). Doing so only for entries with a checksum let the write appear.
