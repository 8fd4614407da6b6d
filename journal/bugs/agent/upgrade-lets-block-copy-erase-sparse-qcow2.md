# After an upgrade, a block copy erases a sparse qcow2 disk (open)

Found by a model developer. It is the cost of [sparing ordinary qcow2 guests](upgrade-fails-ordinary-qcow2-modifications.md).

**Symptom.** An idle qcow2 disk with no data in its first 32 MiB had not reconnected since the upgrade from 0.4.0. A block copy onto its own image erased its data.

**Cause.** Beside an unidentified node, the job's first discard equals that of a guest that has reconnected.

**Test.** `test/reproductions/testdata/upgrade_lets_block_copy_erase_sparse_qcow2.py`.
