# An old disk made a flattened clone depend on its template again

Found by a model tester.

**Symptom.** The image used the old unit again, the template's space was never freed, and `check` failed.

**Cause.** The restore adopted the rows that the clone had on that unit before the flattening, and with them their parent.

**Fix.** That of [the relocated image](old-source-disk-restore-drops-relocated-writes.md).

**Cost.** The same.

**Test.** `TestOldTableSaysNothingAboutAnImageThatHasLeft`, and the script `old_disk_restore_undoes_flattening`.
