# A cached block prevented its repair

**Found by** a model tester.

**Symptom.** During a catch-up, large reads got `EIO` although the secondary had the block.

**Cause.** The repair first read the block alone, found it in the page cache, and wrote nothing. The large read then failed on the disk again.

**Fix.** That check uses `Store.ReadUncached`.

**Test.** `cached_block_prevents_repair_during_catch_up.py`.

**Cost.** One disk read for each repair.
