# The restore of an old server disk undoes a truncation (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** In a cluster that never had a backup, an image shrinks while its unit is down. After the restore of an earlier server disk, the truncated data is back. The restore says nothing of it.

**Cause.** Until the first backup, the reply does not wait for [the record on the unit](bug-restore-undoes-last-truncation.md), so only the lost servers knew of the truncation.

**Why it is open.** Waiting would bring [that stall](bug-backup-blocks-discard.md) to every cluster. No fix was attempted when the script was written.

**Test.** The script `old_server_disk_undoes_truncation`, as an expected failure.
