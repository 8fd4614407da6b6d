# A reconnection failed a disk beside a second node

A model tester found it.

**Symptom.** After an agent crash, a disk whose QEMU also has a read-only node of the image is taken for a block job's target. Its writes fail permanently.

**Cause.** `newMirrorGuard` guards each new connection that finds another node, even if that connection replaces the first one.

**Fix.** The record of a node says whether it needs a guard, and a connection that replaces its closed socket inherits that.

**Cost.** One more write to the runtime directory for each connection of a system QEMU.

**Test.** `test/reproductions/testdata/reconnection_fails_disk_beside_second_node.py`
