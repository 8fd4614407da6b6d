# A block copy erases an idle disk of a QEMU in another network namespace (open)

A model tester reproduced it.

**Symptom.** QEMU has its own network namespace, the agent crashes, and a block copy of the idle disk onto itself starts. The job erases the image and reports success.

**Cause.** `identifyPeerSocket` in `internal/agent` finds only sockets of the agent's network namespace, so no node is recorded. `listNodes` takes a missing record for an empty one.

**Test.** `test/reproductions/testdata/network_namespace_lets_block_copy_erase_its_source.py`
