# A block copy erases an idle disk of a QEMU in another network namespace

A model tester reproduced it.

**Symptom.** QEMU has its own network namespace, the agent crashes, and a block copy of the idle disk onto itself starts. The job erases the image and reports success.

**Cause.** `identifyPeerSocket` in `internal/agent` finds only sockets of the agent's network namespace, so no node is recorded. `listNodes` takes a missing record for an empty one.

**Fix.** [No connection is matched to a node](../../decisions/users-of-an-image.md#no-connection-is-matched-to-a-node) any more. A connection whose socket is unknown is recorded as an unidentified node.

**Cost.** After a reconnection, such a guest is refused if its first modification erases its first data.

**Test.** `test/reproductions/testdata/network_namespace_lets_block_copy_erase_its_source.py`
