# An upgraded ring cannot rebuild a table page with both kinds of checksum (open)

Found by a model tester.

**Symptom.** A region of release 0.4.0 got 8 new blocks while the secondary was stopped. After the primary lost both copies of its table page, all 256 blocks
gave `EIO` on both replicas, although no data was damaged. Release 0.4.0 rebuilds the page.

**Cause.** The rebuild has to guess which entries are CRCs, and can do so for 44. Every block of such a store counts as recent, so the catch-up invalidates the secondary's copies.

**Test.** The script `upgraded_ring_cannot_rebuild_table_page`, as an expected failure.
