# An export replaces a file that appears just before its rename (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** `image export` without `--overwrite` replaces a file that another program creates after the last check. The script widens that interval with strace. `backup` uses the same code.

**Cause.** `outputFile.Commit` checks the path, and then calls a rename that replaces any file.

**Why it is open.** No fix was attempted when the script was written. `RENAME_NOREPLACE` should close the interval, with a fallback for file systems without it and for an empty destination, which may be replaced.

**Test.** The script `export_replaces_file_created_before_rename`, as an expected failure.
