# A handover fails a disk beside a second node (open)

A model tester found it.

**Symptom.** A QEMU has a read-only second node on the socket of a disk when the agent restarts in order. A large write at the start of the disk is refused as a block job, and so is every later write.

**Cause.** A handover omits the state of `mirrorGuard`. Both connections resume together, so `newMirrorGuard` gives each a guard.

**Test.** `test/reproductions/testdata/handover_fails_disk_beside_second_node.py`
