# After a handover, a block copy erases its source (open)

A model tester found it.

**Symptom.** A QEMU has a shared image open on two sockets when the agent restarts in order. A block copy from one node onto the other is then not refused, and erases the image.

**Cause.** A handover omits the state of `mirrorGuard`. `newMirrorGuard` gives no guard to the connection that resumes first.

**Test.** `test/reproductions/testdata/handover_lets_block_copy_erase_its_source.py`
