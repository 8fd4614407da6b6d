# An unplugged reader kept a resized image in use

A model tester found it.

**Symptom.** An idle read-only NBD disk that is unplugged after a resize keeps its image in use until its QEMU exits.

**Cause.** The resize ends the connection. QEMU does not reconnect a read-only node to close it, so no `NBD_CMD_DISC` arrives.

**Fix.** A resize leaves read-only connections open.

**Cost.** A read-only disk sees the new size only after `agent reconnect`. After that, or a crash of the agent, its unplug still needs `agent detach`.

**Test.** `test/reproductions/testdata/unplugged_reader_keeps_resized_image_in_use.py`
