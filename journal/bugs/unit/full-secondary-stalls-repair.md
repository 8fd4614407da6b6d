# A full secondary repaired one block per second

**Found by** a model tester of the fixes. A read of 64 corrupt blocks took over a minute.

**Cause.** The secondary ended each stream at the resynchronization's first refused write, so a fetch succeeded only if it came before that write.

**Fix.** A secondary that has not caught up and refuses a change keeps the stream for 2 s, and answers only fetches. The primary verifies those by checksum, and never gets a flush reply.

**Test.** `TestFullSecondaryAnswersFetchesButNoFlush`, and the script `full_secondary_stalls_repair`.

**Cost.** Once it has space, the secondary rejoins up to 2 s later.
