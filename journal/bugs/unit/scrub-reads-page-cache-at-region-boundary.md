# The scrub read the page cache

**Found by** a model tester.

**Symptom.** A corrupt block at a boundary of 1 MiB survived every scrub, and was lost with the other replica.

**Cause.** Only reads of 64 KiB within one region bypassed the page cache, and the scrub's chunks could be split or shorter.

**Fix.** `Store.ReadUncached` bypasses it at any size. The scrub, the comparison on both replicas and the verification of a conversion use it.

**Test.** `TestScrubRepairsABlockThatIsCorruptOnlyOnTheDisk`, and `scrub_reads_page_cache_at_region_boundary.py`.

**Cost.** A disk read for each short chunk that was cached.
