# A reader that is unplugged while disconnected keeps its image in use (open)

A model tester reproduced it.

**Symptom.** A read-only NBD disk is unplugged after an agent crash, before it has reconnected. `image delete` is refused until QEMU exits.

**Cause.** QEMU sends no NBD_CMD_DISC for a disconnected read-only node, and a closed socket can also mean that it is retrying.

**Test.** `test/reproductions/testdata/unplugged_disconnected_reader_keeps_image_in_use.py`
