# Renaming an image back admitted the save of another

Found by a model tester of the fixes. A shared or read-only image was renamed, a guest was saved on its replacement, and the first got its name back. The restored guest destroyed its files.

**Cause.** [The check](../unit/restore-ignores-replaced-unattached-disk.md) ignored every rename that was undone.

**Fix.** It does so only if the directory has not changed in between.

**Test.** `TestRestoreIsRefusedOnAReplacedDiskWithoutAnAttachment`, and the script `rename_back_admits_save_of_other_image`.

**Cost.** If an unrelated name has changed in between, the restore needs the `incoming` tag.
