# A power loss during destaging keeps a ring from rebuilding a table page (open)

Found by a model tester. Release 0.4.0 has it too.

**Symptom.** An unmirrored `ring` unit lost power while it synced its home file, and a guest had just overwritten 8 of the destaged blocks. Both copies of that region's table page were then lost.
The other 248 blocks gave `EIO`, although their data was intact.

**Cause.** `destageChanges` removes a round's changes from the index before it syncs their homes. An overwrite in between finds no predecessor, so its entry has no swept checksum, which means that the home block has that version.
The power loss drops the home write. After the start, `needsDestaging` skips the predecessor for its durable successor, against rule 5c. Once the tail has passed it, a rebuild has no source for the table's checksum.

**Test.** `test/reproductions/testdata/power_loss_in_destaging_prevents_table_rebuild.py`.
