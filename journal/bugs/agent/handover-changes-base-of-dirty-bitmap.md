# A handover changes the base of a dirty bitmap

A model tester found it.

**Symptom.** The older snapshot of an open bitmap is deleted with `--force`, and another gets its name. After an orderly restart of the agent, the bitmap omits changed blocks.

**Cause.** `nbd.State` has only the names of bitmaps, and the next agent opens their snapshots by name.

**Fix.** The state has the file ids of both snapshots of each bitmap. If the next agent finds others, it ends the connection. It was in no release.

**Test.** `test/reproductions/testdata/handover_changes_base_of_dirty_bitmap.py`
