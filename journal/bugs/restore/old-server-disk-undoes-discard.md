# The restore of an old server disk undid discards on a unit that was down

Known from the code; a model that fixed the restore listed it.

**Cause.** A cluster that never had a backup answered a discard or truncation without waiting for a unit that was down. But `backup --server` makes a backup
of any old server disk afterwards, and no unit then had a record of the free.

**Fix.** Every cluster waits for that unit, until it returns or is removed.

**Test.** `TestDiscardWaitsForAStoppedUnitWithoutABackup`.

**Cost.** [The wait](backup-blocks-discard.md) also affects a cluster that has taken no backup, against the advice to take one daily.

**Remaining.** Such a cluster still completes the request on a unit that rejects even zeros. [Refusing it](restore-undoes-repeated-discard.md) would add a
flush to every discard, and stop trims on a full target, for a case that also needs a reverted server disk and the loss of all others.
