# A stop of QEMU outlasted the timeout of its retrying disk

**Found by** a model developer, by reading. It has not been reproduced with QEMU, whose retry is due as soon as it continues.

**Trigger.** QEMU is stopped for 20 s between two attempts to reconnect a disk, and starts a block copy onto that disk's image before the next.

**Cause.** The agent forgot a closed socket after 20 s of its own clock.

**Fix.** It [counts polls](../../decisions/users-of-an-image.md#polling-the-nodes), and starts again whenever QEMU is stopped or has a thread `nbd-connect`.

**Cost.** While any NBD disk of a QEMU with named threads keeps retrying, an erasure that is the first modification after another disk's reconnection waits.

**What remains.** A QEMU without named threads that is frozen by its cgroup, which `/proc` shows as sleeping.

**Test.** `TestClosedNodeOfAStoppedProcessIsNotForgotten`.
