# A reader that is unplugged while disconnected keeps its image in use

A model tester reproduced it.

**Symptom.** A read-only NBD disk is unplugged after an agent crash, before it has reconnected. `image delete` is refused until QEMU exits.

**Cause.** QEMU sends no NBD_CMD_DISC for a disconnected read-only node, and a closed socket can also mean that it is retrying.

**Fix.** While a node is disconnected, the agent polls its socket once a second. A read-only attachment ends once every socket has been closed for 5 polls without a connection,
or for 20 if [an attempt may have failed](../../decisions/users-of-an-image.md#polling-the-nodes).

**Cost.** Four system calls a second for each idle disk that has yet to reconnect.

**Test.** The script `unplugged_disconnected_reader_keeps_image_in_use`.
