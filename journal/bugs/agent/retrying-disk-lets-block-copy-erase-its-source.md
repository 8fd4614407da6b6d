# A node that opens while its disk retries lets a block copy erase the image (open)

A model tester reproduced it.

**Symptom.** After an agent outage, a second QEMU node opens while the disk is waiting to retry its connection. A block copy from the disk onto that node, at any later time, erases the image and reports success.

**Cause.** `addNodeLocked` in `internal/agent/nbd_nodes.go` takes the new node for the reconnection of the disk, whose socket is closed, and sets `IsUnguarded`.

**Test.** `test/reproductions/testdata/retrying_disk_lets_block_copy_erase_its_source.py`
