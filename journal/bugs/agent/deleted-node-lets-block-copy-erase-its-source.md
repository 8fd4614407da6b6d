# A node that was deleted while disconnected lets a block copy erase the image (open)

A model tester found it.

**Symptom.** After an agent crash, QEMU deletes a read-only node of the disk's socket, and then opens a block copy's target there. The job erases the image and reports success, although the agent knows the disk's socket.

**Cause.** `addNodeLocked` in `internal/agent/nbd_nodes.go` assumes that a closed socket is a reconnection, so the target inherits `IsUnguarded`. QEMU deletes a read-only node without a reconnection.

**Test.** `test/reproductions/testdata/deleted_node_lets_block_copy_erase_its_source.py`
