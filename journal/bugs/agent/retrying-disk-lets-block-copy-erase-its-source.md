# A node that opens while its disk retries lets a block copy erase the image

A model tester reproduced it.

**Symptom.** After an agent outage, a second QEMU node opens while the disk is waiting to retry its connection. A block copy from the disk onto that node, at any later time, erases the image and reports success.

**Cause.** `addNodeLocked` in `internal/agent/nbd_nodes.go` takes the new node for the reconnection of the disk, whose socket is closed, and sets `IsUnguarded`.

**Fix.** [No connection is matched to a node](../../decisions/users-of-an-image.md#no-connection-is-matched-to-a-node) any more. Every connection is guarded, and a job's erasure waits until a retrying node would have connected.

**Cost.** A guest whose first modification after a reconnection erases its first data waits up to 20 s. `guest_zeroes_its_disk_after_agent_crash` shows that it succeeds.

**Test.** `test/reproductions/testdata/retrying_disk_lets_block_copy_erase_its_source.py`
