# A rename over another image changes the sector size

A model tester found it.

**Symptom.** The admin API renames an image with 512-byte sectors over one with 4,096-byte sectors. Its guest then gets 4,096-byte sectors, and reads zeros from its partition.

**Cause.** `renameImage` always sets `InheritsSettings`, which is meant for the end of an import, and a sector size of 0 counts as not chosen.

**Fix.** Only the temporary image of an import inherits settings. It was in no release.

**Test.** `test/reproductions/testdata/overwriting_rename_changes_sector_size.py`
