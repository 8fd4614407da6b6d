# A returning replica lets healing erase the only intact copy of a block

Found by a model tester.

**Symptom.** Healing kept a slot, because the rebuild could not read a block of the primary. That slot and its successor then replaced each other in two
more outages. Healing erased the kept slot, and the block gave `EIO` for good.

**Cause.** `mayHaveLostBlock` compares the epoch of the last uncopied block with the slot's latest retirement, and relies on each rebuild to record that block again.
The catch-up of a returning replica reads no unchanged block.

**Fix.** A slot records the first retirement of its copy, and the epoch of its rebuild from empty. An uncopied block keeps every copy that had left by then, until a rebuild into an empty slot
has read every block. The cost is that a copy which has returned and left again can stay kept after the block was repaired, until `disk erase`.

**Test.** The script `returning_replica_erases_only_intact_block`, `TestCopyIsKeptUntilACompleteRebuildHasReadEveryBlock` in `internal/server/healing`, and `TestReturningCopyKeepsItsFirstRetirement` in `internal/metadata`.
