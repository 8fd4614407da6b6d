# A reconnection fails a disk beside a second node (open)

A model tester found it.

**Symptom.** After an agent crash, a disk whose QEMU also has a read-only node of the image is taken for a block job's target. Its writes fail permanently.

**Cause.** `newMirrorGuard` guards each new connection that finds another node, even if that connection replaces the first one.

**Test.** `test/reproductions/testdata/reconnection_fails_disk_beside_second_node.py`
