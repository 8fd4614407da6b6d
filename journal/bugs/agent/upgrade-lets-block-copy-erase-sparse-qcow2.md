# After an upgrade, a block copy erases a sparse qcow2 disk

Found by a model developer. It came back with [sparing ordinary qcow2 guests](upgrade-fails-ordinary-qcow2-modifications.md).

**Symptom.** An idle qcow2 disk with no data in its first 32 MiB had not reconnected since the upgrade from 0.4.0. A block copy onto its own image erased its data.

**Cause.** Beside an unidentified node, the job's first discard equals that of a guest that has reconnected.

**Fix.** A new node reads the qcow2 header, which a reconnection does not. On such a connection every discard or cleared entry with `RiskErasure` fails (`Inspector.UnmapsData`).

**Cost.** Such a disk that is plugged again after the upgrade, before it has been written, must not begin with a discard. The fact does not outlast its connection or its agent.

**Test.** `TestOnlyAnErasureOfTheFirstDataIsCertain`, and `test/reproductions/testdata/upgrade_lets_block_copy_erase_sparse_qcow2.py`.
