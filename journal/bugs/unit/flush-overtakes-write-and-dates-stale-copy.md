# A flush overtakes a write, and so dates a stale copy as current (open)

A model tester found it by attacking [the dating of a block by its header](upgrade-with-absent-secondary-erases-intact-copy.md).

**How it showed.** Under release 0.4.0, a guest overwrote blocks that contain their own CRC, faster than the mirror link. The secondary was killed just after another guest's flush.
Those blocks were then damaged on the primary, and the pair was upgraded. In 3 of 5 runs, 4 blocks of 512 were repaired with their stale version, and read with no error.
Release 0.4.0 does so for every block that the secondary lacks. Without the dating, all 512 gave `EIO`.

**Cause.** `attemptChange` stores a write before it enqueues it, and `Outbox.Enqueue` waits while the backlog has 8 MiB. A flush does not wait, and joins the present batch.
It therefore follows the write in the primary's log, but precedes it on the stream. `precedesFlush` concludes from the log's order that a secondary with that flush has the write.
The log does not record when a write was sent.

**Why the dating stays.** Without it, every such block of an absent secondary gives `EIO`. With it, a block is wrong only if it also has its former version's CRC, and its last write waited at that moment; 0.4.0 needs only the CRC.
Ignoring the last flushes would make it rarer, but nothing bounds how many can overtake a writer. That was not built.

**Test.** The script `flush_overtakes_write_and_dates_stale_copy`, which depends on a race.
