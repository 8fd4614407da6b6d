# An upgrade fails ordinary modifications of a qcow2 disk

Found by a model tester. It came with the guard of every reconnection.

**Symptom.** A guest with one qcow2 disk lived through the upgrade from 0.4.0. It wrote into the first cluster with `extended_l2=on`, or discarded a range of a disk with no data in its first 32 MiB.
All its later writes failed with `EPERM`.

**Cause.** Release 0.4.0 leaves no record of nodes, so the agent assumes an unidentified one, and refuses `RiskErasure` beside it. `Inspector` gives that risk to every discard of such a disk,
and to the clearing of the entry after the first. It also takes a changed subcluster bitmap for a cleared entry.

**Fix.** A bitmap counts as cleared only if all its subclusters become zero. Beside an unidentified node and no suspect one, only a request that provably erases the first data fails (`Inspector.ErasesFirstData`).

**Cost.** Beside such a node, a job passes if its disk is [qcow2 with no data in its first 32 MiB](upgrade-lets-block-copy-erase-sparse-qcow2.md) and the target has reconnected too: its requests equal a guest's.

**Test.** `TestOnlyAnErasureOfTheFirstDataIsCertain`, and `test/reproductions/testdata/upgrade_fails_ordinary_qcow2_modifications.py`, also with `--discard`.
