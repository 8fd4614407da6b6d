# An image with small extents and many snapshots cannot move

Found by a model tester.

**Symptom.** `image relocate` of 1 MiB with extents of 4 KiB and 250 snapshots failed with "the copy took longer than 20s", and blocked the guest for that time.

**Cause.** `layeredRelocation.begin` bounds a batch's bytes and moves, but not its versions, which are the moves times the layers. `copyVersions` takes up to three round trips for each, one after another.

**Fix.** From cluster version 8, a batch has at most 1,024 versions. The check for a last batch also stops at the first remaining extent, instead of adding up all inside the pause.

**Cost.** More batches. The script's longest write took 1.1 s on a busy machine.

**Test.** `TestBatchOfALayeredRelocationHasFewVersions`, and the script `many_snapshots_of_small_extents_stall_relocation`.
