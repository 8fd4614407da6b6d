# An upgraded ring could not rebuild a page of its table

**Found by** a model tester.

**Symptom.** Both copies of a page with CRCs and keyed checksums were lost, and the region's intact data was given up on both replicas.

**Cause.** With [keyed checksums](../../decisions/checksums.md), the rebuild must find each block's function, and its search covers only 44 blocks.

**Fix.** The secondary sends its stored checksums, and a block gets a CRC where the secondary has that CRC. Without such a mirror, the limit remains.

**Test.** `TestMirrorTellsWhichLostEntriesAreCRCs`, and `upgraded_ring_cannot_rebuild_table_page.py`.

**Cost.** A table lookup for each fetch.
