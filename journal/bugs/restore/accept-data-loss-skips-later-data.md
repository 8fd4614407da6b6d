# `--accept-data-loss` for one loss also accepted the loss of later data

Found by a model tester, from the code.

**Symptom.** With a backup from before the archive, a restore named one risk and that flag. With the flag, it also gave up the later images, which it named only afterwards.

**Cause.** `checkNoLaterData` accepted either flag, and runs only once the other risks are accepted.

**Fix.** Only `--discard-later-changes` accepts it, as the manual says.

**Cost.** None.

**Test.** `TestRestoreNamesTheUnitsWithLaterData`.
