# A flush that waits for a cleanup blocks the reads of its image (open)

A model tester found it in the [wait for returning space](../unit/overwrite-gets-enospc-after-deletion.md). Release 0.4.0 does not wait.

**Symptom.** On a full unit with a slow disk, a guest flushed while another image's deleted snapshot was being cleaned up. Its next read took 44 s. After that guest was killed, the open of the next one took 54 s.

**Cause.** The step of the waiting request is repeated at the head of the inode's queue, and no request passes a step.

**Test.** The script `wait_for_cleanup_blocks_reads`.
