# Slow disk never finishes snapshot cleanup

Found by a model tester. Release 0.4.0 has it too.

**Trigger.** A guest has overwritten a random half of 256 MiB after a snapshot, the unit's disk takes 1 ms or more per access, and the snapshot is deleted.

**Symptom.** Each copy exceeds the leader's timeout of 20 s and starts again, so no space returns.

**Cause.** `homeCopy.runPass` copies all regions of a command before it updates any page, so an abort loses the whole pass. A command is bounded by its bytes, and not by its runs.

**Fix.** From cluster version 8, a COPY CHANGES commits what it has copied after 3 s, and ends with a status for which the leader repeats it.

**Cost.** A flush every 3 s of a long copy.

**Test.** `TestCopyKeepsItsProgressAtItsDeadline`, and the script `slow_disk_never_finishes_snapshot_cleanup`.
