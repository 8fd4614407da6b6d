# A corrupt block stalls a drain (open)

Known from the design, and reproduced by a model.

**Symptom.** The image stays on the unit until the block is overwritten or discarded.

**Cause.** A relocation copies by reading, and has no way to mark a block as unreadable on its destination.

**Fix.** Not attempted. Skipping the block would turn an error into zeros, and a marker needs a new unit command, such as WRITE LONG with WR_UNCOR, and its record in every engine and in the mirror.
The drain moves everything else, and [the command names the block](../cli/drain-hides-unreadable-block.md).

**Test.** The script `corrupt_block_stalls_drain`, as an expected failure.
