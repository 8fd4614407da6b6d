# A node that was deleted while disconnected lets a block copy erase the image

A model tester found it.

**Symptom.** After an agent crash, QEMU deletes a read-only node of the disk's socket, and then opens a block copy's target there. The job erases the image and reports success, although the agent knows the disk's socket.

**Cause.** `addNodeLocked` in `internal/agent/nbd_nodes.go` assumes that a closed socket is a reconnection, so the target inherits `IsUnguarded`. QEMU deletes a read-only node without a reconnection.

**Fix.** [No connection is matched to a node](../../decisions/users-of-an-image.md#no-connection-is-matched-to-a-node) any more. So the target inherits no exemption.

**Cost.** A disk beside a second node of its image is refused if its first modification after a reconnection erases its first data.

**Test.** `test/reproductions/testdata/deleted_node_lets_block_copy_erase_its_source.py`
