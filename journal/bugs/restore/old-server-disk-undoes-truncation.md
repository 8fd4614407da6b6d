# The restore of an old server disk undoes a truncation

Known from the code or the design, and reproduced by a model.

**Symptom.** In a cluster that never had a backup, an image shrinks while its unit is down. After the restore of an earlier server disk, the truncated data is back. The restore says nothing of it.

**Cause.** Until the first backup, the reply does not wait for [the record on the unit](restore-undoes-last-truncation.md), so only the lost servers knew of the truncation.

**Fix and cost.** Every cluster now [waits for that record](old-server-disk-undoes-discard.md).

**Test.** The script, which starts the unit if the truncation waits for it. It fails on 0.3.0~pre4.
