# An ended reader refuses a rename and a truncation (open)

A model tester found it.

**Symptom.** A reader that has left a lost open refuses `File.Truncate`, or the rename of the image of its snapshot, although its instance runs again.

**Cause.** Neither SETATTR nor `renameImage` calls `ReleaseEndedUsers` for that file.

**Test.** `test/reproductions/testdata/ended_reader_refuses_rename_and_truncation.py`
