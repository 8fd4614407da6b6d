# A slot that had lost only its state file counted as free

Found by a model tester, from the code.

**Symptom.** The slot could be assigned to any unit. A resynchronization then overwrote its store, or the slot erased it because its size did not fit.

**Cause.** `completeChange` took a missing state file for an empty directory.

**Fix.** A slot whose configuration names no unit refuses to start on a store without a state file. One that names a unit still returns as that unit's empty disk, since its first start creates the store before that file.

**Cost.** The operator has to empty that directory.

**Test.** `TestSlotWithAStoreButNoStateFileIsNotFree`.
