# A truncation failed with ENOSPC after it had removed the data

Found by a model tester of the fixes. It needed a backup, and a thin target that rejects all writes.

**Cause.** [A fix](bug-full-thin-target-hangs-discard.md) returned the error of the truncation's record, which follows its commit.

**Fix.** The request succeeds, as in 0.3.0~pre3.

**Cost.** [A restore can undo it](bug-restore-undoes-repeated-discard.md) while the target is full. The error had not prevented that either.

**Test.** `TestDiscardCompletesWhileItsUnitRejectsTheRecordAndTheZeros`.
