# A flush that waits for a cleanup blocks the reads of its image

A model tester found it in the [wait for returning space](../unit/overwrite-gets-enospc-after-deletion.md). Release 0.4.0 does not wait.

**Symptom.** On a full unit with a slow disk, a guest flushed while another image's deleted snapshot was being cleaned up. Its next read took 44 s. After that guest was killed, the open of the next one took 54 s.

**Cause.** The step of the waiting request was repeated at the head of the inode's queue, and no request passes a step.

**Fix.** A sync or a mutation that lacks such space is blocked for 250 ms between its attempts, like one that waits for a call. Later requests pass it unless they overlap it.
The server has answered each attempt, so none lands late. All such requests share the interval, or their attempts would leave no time between steps.

**Cost.** None until a unit is full. The write then ends up to 250 ms after its space has returned. Other requests still wait during each attempt.

**Still open.** A close waits for the requests before it and for their space, and by the code the next open waits for that close.
We have no script for that: after the fix, the next NBD guest of the same host opened, read and trimmed the image within 15 s.

**Test.** `TestReadPassesRequestsThatWaitForSpace`, and the script `wait_for_cleanup_blocks_reads`.
