# A resize failed a disk that was plugged in again without reconnect-delay

A model tester found it.

**Symptom.** The agent ended its connection, and the guest's requests failed permanently.

**Cause.** QEMU's command line was taken for the options of every later node on that socket.

**Fix.** The agent records when a QEMU deletes a node of an export or has two, and then leaves the reconnection to `agent reconnect`.

**Cost.** Such a disk needs that command to see a resize.

**Test.** The script `resize_fails_replugged_disk`.
