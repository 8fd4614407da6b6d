# A slow secondary never came back in sync

A model tester of the fixes found it.

**Cause.** The secondary saved its record of unflushed blocks before it answered the first state. With 3 s per sync, that exceeded the reply timeout of 15 s.

**Fix.** The record [is gone](bug-stream-reset-destroys-intact-copy.md), and a checkpoint syncs its tables in parallel. With 4 s per sync, the script takes 75 s.

**What failed.** Saving the record in the background sufficed for 3 s per sync, but not for 4 s.

**Test.** The script `slow_secondary_never_synchronizes`, also with `--delay=3`.
