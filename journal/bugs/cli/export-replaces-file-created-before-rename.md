# An export replaces a file that appears just before its rename (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** `image export` without `--overwrite` replaces a file that another program creates after the last check. The script widens that interval with strace. `backup` uses the same code.

**Cause.** `outputFile.Commit` checks the path, and then calls a rename that replaces any file.

**Why it is open.** No single call works on every destination that works today: NFS refuses `RENAME_NOREPLACE`, and FAT refuses `link`. An exclusively created placeholder would leave an empty file after a crash, and does not stop a program that opens without `O_EXCL`. Trying one call and falling back to the other would work, but the project allows no fallback in plumbing. None of these was built.

**Test.** The script `export_replaces_file_created_before_rename`, as an expected failure.
