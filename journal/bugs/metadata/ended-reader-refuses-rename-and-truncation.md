# An ended reader refused a rename and a truncation

A model tester found it.

**Symptom.** A reader that has left a lost open refuses `File.Truncate`, or the rename of the image of its snapshot, although its instance runs again.

**Cause.** Neither SETATTR nor `renameImage` calls `ReleaseEndedUsers` for that file.

**Fix.** Both ask first, and the question covers the file's snapshots.

**Cost.** None without a detached user.

**Test.** `test/reproductions/testdata/ended_reader_refuses_rename_and_truncation.py`
