# A truncation failed with ENOSPC after it had removed the data

Found by a model tester of the fixes. It needed a backup, and a thin target that rejects all writes.

**Cause.** [A fix](../unit/full-thin-target-hangs-discard.md) returned the error of the truncation's record, which follows its commit.

**Fix.** No error follows the commit. [A probe](../restore/restore-undoes-repeated-discard.md) refuses the request before it.

**Cost.** That of the probe.

**Test.** `TestFreesAreRefusedWithoutEffectWhileTheirUnitRejectsZeros`.
