# A kill tore an in-place block

**Found by** a model tester.

**Symptom.** After SIGKILL of an in-place unit, a saved sector was unreadable.

**Cause.** An overwrite in progress is marked by two different checksums. With equal CRCs, the start ignored the redo entry. For the same reason, a second kill could have redone another block's content.

**Fix.** Blocks have a [keyed hash](../../decisions/checksums.md). Equal checksums now mean equal content.

**Test.** `TestChecksumTellsVersionsWithEqualCRCApart`, and `kill_tears_in_place_block_with_equal_crc.py`.

**Cost.** See that decision.
