# A power loss during destaging keeps a ring from rebuilding a table page

Found by a model tester. Release 0.4.0 has it too.

**Symptom.** An unmirrored `ring` unit lost power while it synced its home file, and a guest had just overwritten 8 of the destaged blocks. Both copies of that region's table page were then lost.
The other 248 blocks gave `EIO`, although their data was intact.

**Cause.** `destageChanges` removes a round's changes from the index before it syncs their homes. An overwrite in between finds no predecessor, so its entry has no swept checksum, which means that the home block has that version.
The power loss drops the home write. After the start, `needsDestaging` skips the predecessor for its durable successor, against rule 5c. Once the tail has passed it, a rebuild has no source for the table's checksum.

**Fix.** Open marks each write that the table has and whose successor has no swept checksum. Destaging writes it home unless the table has a later change that is before the cursor `swept`.
The mark follows from stored facts, so it also covers a log that 0.4.0 has written. Syncing before the index changes would not.
It is not enough to ask whether the successor is swept: a partial sweep may have skipped it, and a sweep marks it before the table has it.

**Cost.** Open makes one more pass over the log's entries in memory, which was not timed. Each marked block is written home once more. No format changes.

**Tests.** `TestTableIsRebuiltAfterAPowerLossBeforeTheHomeSync`, `TestRoundAfterAPowerLossWritesEachBlockOnce`, and `test/reproductions/testdata/power_loss_in_destaging_prevents_table_rebuild.py`, which runs nightly.
