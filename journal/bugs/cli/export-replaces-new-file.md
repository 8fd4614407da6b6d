# An export replaced a file that was created while it ran

A model tester of the operator's tools found it in the code, and the test confirmed it.

**Cause.** `image export` and `backup` looked for an existing file only at their start.

**Fix.** They look again after their last flush. `RENAME_NOREPLACE` would close the remaining microseconds, but NFS destinations refuse it.

**Test.** `TestOutputDoesNotReplaceAFileThatAppearedMeanwhile`.

**Cost.** One more flush, of a clean file.
