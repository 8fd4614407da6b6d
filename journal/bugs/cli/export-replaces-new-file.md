# An export replaced a file that was created while it ran

A model tester of the operator's tools found it in the code, and the test confirmed it.

**Cause.** `image export` and `backup` looked for an existing file only at their start.

**Fix.** They look again after their last flush. [A later fix](export-replaces-file-created-before-rename.md) closed the remaining microseconds.

**Test.** `TestOutputReplacesNoFileWithoutOverwrite`.

**Cost.** One more flush, of a clean file.
