# A restore undoes a discard on a target that rejects all writes (open)

Found by a model tester of the fixes. The servers were lost while a thin target was full, and the restore showed 4 MiB of discarded data again.

**Cause.** The target took neither the record nor zeros, so it has the same bytes as without the discard.

**What failed.** Waiting [hung the guest](bug-full-thin-target-hangs-discard.md). An error [misreported the request](bug-failed-truncation-takes-effect.md), and its repetition succeeded.

**Left to try.** Refuse the request before its commit, if a probing write fails.

**Test.** The script, as an expected failure.
