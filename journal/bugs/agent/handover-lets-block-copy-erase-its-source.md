# A block copy erased its own image after an orderly agent restart

A model tester found it.

**Symptom.** The target's connection was handed over, and its job was no longer refused.

**Cause.** The next agent decided again which connection needs a guard, from those that happened to have resumed.

**Fix.** The guard's state is passed to the next agent with the connection.

**Cost.** None.

**Test.** The script `handover_lets_block_copy_erase_its_source`.
