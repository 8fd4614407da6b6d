# An old source agent that returned after the switchover confirmed its stop

Found by a model tester of the fixes. A source agent of 0.3.0~pre1 was down at the switchover, and returned while the destination's `cont` waited. The guest saved over 22,000 wrong blocks.

**Cause.** The leader tested [the mark of a restart](agent-restart-corrupts-migrating-guest.md) before its query, and that agent answers even before it has reopened the image, which sets the mark.

**Fix.** An answer without a fingerprint counts only from the client that has the attachment open, and the mark is tested after it.

**Test.** `TestRestartedSourceNeedsAFingerprint`, and the script `late_restart_of_old_source_corrupts_guest`.

**Cost.** None.
