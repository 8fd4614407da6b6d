# A new disk reads a renamed image after an agent crash

A model tester reproduced it.

**Symptom.** A base image is renamed and its successor is attached. After an agent crash, its read-only disk is unplugged, and a new one is plugged in at the same socket. The new disk reads the renamed image. Without the crash it reads the successor.

**Cause.** `isNewDiskLocked` in `internal/agent/attachment.go` takes the new node for a reconnection. `recordUnpluggedNodes` runs only in `agent attach`.

**Fix.** `checkReconnectionLocked` refuses the first handshake that may be a reconnection. QEMU repeats that of a reconnection, and fails the open of a new node.

**Cost.** A reader of the renamed image reconnects one retry later, after 1-16 s. A refused `blockdev-add` that is repeated within 20 s, as `open-timeout` does, still gets the renamed image: [it equals a reconnection](../../decisions/users-of-an-image.md#a-socket-that-has-another-image).

A second reader has checked that proof.

**Test.** `test/reproductions/testdata/replugged_disk_reads_renamed_image.py`
