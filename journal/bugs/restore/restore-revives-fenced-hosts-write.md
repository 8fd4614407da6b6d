# A restore showed the unsynced writes of a fenced host

Found by a model tester of the fixes to the restore. No release had it.

**How it showed.** A host died with unsynced first writes, and a backup was taken and restored. Blocks that had read as zeros then showed those writes,
also where a successor had zeroed or trimmed them and flushed.

**Cause.** [An earlier fix](restore-drops-uncommitted-extent-silently.md) made the restore commit the backup's provisional extents.
An orphan is freed without a reuse record until its zeroing, and a successor that zeroes the hole waits for nothing.

**Fix.** That fix is undone: a restore maps no provisional extent. Skipping only orphans would not do, since the host can also die after the backup,
and no unit records whether an extent was committed.

**Test.** `TestRestoreMapsNoProvisionalExtent`, and the script `restore_revives_fenced_hosts_write`, also with `--zero`.

**Cost.** Writes to an extent that was committed only after the backup are lost again. The restore now names their images.
