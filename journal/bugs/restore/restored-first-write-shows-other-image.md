# A restored first write showed another image's data

Found by a model tester of the fixes to the restore. No release had it.

**How it showed.** The backup of a cut-off leader ended with an allocation whose blocks the other servers gave to another image. After a restore with `--accept-data-loss`, the image read that data.

**Cause.** The restore committed the backup's provisional extents, also unconfirmed ones.

**Fix and cost.** [A restore maps no provisional extent](restore-revives-fenced-hosts-write.md).

**Test.** `TestRestoreMapsNoProvisionalExtent`, and the script `restored_first_write_shows_other_image`.
