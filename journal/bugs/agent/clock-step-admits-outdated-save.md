# A clock step admitted an outdated NBD save

Found by a model tester of the fixes. The leader's clock was slow during a later run, and the earlier run's save was then restored.

**Cause.** The save's age, from the host, was compared with a time of the leader's clock.

**Fix.** [The guest's host reports its run](copied-save-overwrites-later-files.md), and the log orders the runs. Neither the leader's clock nor the restoring host's takes part.
A wrong clock admits a save only if it puts it exactly between another run's last write and end.

**Test.** The script `clock_step_admits_outdated_save`, and `TestRunIncludesOnlySavesBetweenItsLastWriteAndItsEnd`.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
