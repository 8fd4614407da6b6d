# A slow secondary never came back in sync

A model tester of the fixes found it.

**Cause.** The secondary saved its record of unflushed blocks before it answered the first state. With 3 s per sync, that exceeded the reply timeout of 15 s.

**Fix.** The record [is gone](stream-reset-destroys-intact-copy.md), and a checkpoint syncs its tables in parallel. A secondary also saved its unchanged state at each
configuration from the leader. The primary's state waited behind such a save, 16 s in all, so the script still failed in 2 of 6 runs. That save is now skipped: 12 of 12 runs pass, in 42 s.

**What failed.** Saving the record in the background sufficed for 3 s per sync, but not for 4 s.

**Test.** The script `slow_secondary_never_synchronizes`, also with `--delay=3`. `TestOnlyAnUnchangedStateIsSkipped`.
