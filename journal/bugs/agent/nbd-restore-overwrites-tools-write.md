# A restored NBD guest overwrote a tool's write

A model tester of the connectors found it. The restore was admitted if a rescue guest preceded the tool, or if the guest had started before the cluster's version rose.

**Cause.** The image remembered one outdated guest, and only from a take at version 3.

**Fix.** The [comparison with the save's time](restored-guest-overwrites-later-saved-files.md) needs no list of guests. A guest from before version 4 is recorded when it ends or is succeeded.

**Test.** `TestNBDRestoreContinuesOnlyTheLastRun` and `TestGuestFromBeforeClusterVersion4CountsAsAFormerGuest`.

**Cost.** None more. A guest that had ended before the upgrade has left nothing to record.
