# An overwrite gets ENOSPC while a deletion is returning space (open)

A model tester found it in a run with a full pool and random snapshots. Release 0.4.0 did not limit the pool of the layers.

**Symptom.** An NBD guest had filled its unit with overwrites after a snapshot. For 0.6 s after `snapshot delete` or `image delete` had returned, its writes and flushes still got `ENOSPC`.

**Cause.** The primary rejects a redirected overwrite at once, by a limit that the leader raises later. The leader passes that error on, although it makes an allocation wait for the same space.

**Test.** The script `overwrite_gets_enospc_after_deletion`, also with `--image`.
