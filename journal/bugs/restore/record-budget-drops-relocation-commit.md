# The record budget refused the commit record of a relocation

Found by a model tester of the last fixes. Release 0.3.0~pre4 has the wrong answer too.

**How it showed.** After a backup, 257 relocations used the record budget of two units of 1 GiB. The guest then overwrote and discarded the image.
A restore showed the outdated source, and needed no flag. Without the overwrite, it needed `--accept-data-loss` although nothing had failed.

**Cause.** Moves and commits had the same share of the reuse log. The last move that fitted was committed, but its commit record was refused, and zeroing continued with its larger share.

**Fix.** Commit records have the largest share, 7.75 sixteenths of the ring. Moves stop at 7 and zeroing at 7.5, and the ring wraps past a backup only beyond 8.

**Test.** `TestCommitIsRecordedAfterMovesHaveUsedTheRecordBudget`, and the script with `--discard` and `--no-overwrite`. `TestBudgetKeepsEveryBackupForADay` now uses the new share.

**Cost.** A ring can advance by 1/64 more in a burst.

**Remaining.** By the code, a free does not wait for a commit record that fails for another reason, such as a full disk. That case has no test.
