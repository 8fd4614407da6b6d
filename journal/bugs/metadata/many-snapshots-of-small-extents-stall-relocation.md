# An image with small extents and many snapshots cannot move (open)

Found by a model tester.

**Symptom.** `image relocate` of 1 MiB with extents of 4 KiB and 250 snapshots failed with "the copy took longer than 20s", and blocked the guest for that time.

**Cause.** `layeredRelocation.begin` bounds a batch's bytes and moves, but not its versions, which are the moves times the layers. `copyVersions` takes up to three round trips for each, one after another.

**Test.** The script `many_snapshots_of_small_extents_stall_relocation`.
