# A restore of the metadata admitted a guest's outdated save

Found by a model tester of the operator's tools.

**How it showed.** An NBD guest was saved before a backup, and then booted afresh and synced a file. After the restore its save was admitted, and destroyed that file.

**Cause.** The restore keeps later writes, but the backup's record of the image's last write precedes them.

**Fix.** A restore outdates the saves of every image, as a shrink does. That includes an image that had no guest yet, since it may have had two since.

**Test.** `TestRestoreOutdatesEverySave`, and the script `metadata_restore_admits_outdated_save`.

**Cost.** A save from before a restore is refused even if it is current. Nothing that survives can show that.
