# A resumed migration source missed a resize during its save

Found by a model tester of the agent's fixes. A destination took the image and died, and the source resumed. Its guest was saved, the image grew, and the restored guest kept the old size.

**Cause.** [Each take clears the recorded size](stale-guest-size-hides-partition.md), and the agent did not record a size that it had recorded before.

**Fix.** The agent records the size after each start of the rings.

**Test.** The script `resumed_source_misses_resize`.

**Cost.** One log entry at each start, in the background.

Release 0.4.0 [records no size](vhost-guest-misses-resize.md), and has none of this code.
