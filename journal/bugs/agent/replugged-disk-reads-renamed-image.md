# A new disk reads a renamed image after an agent crash (open)

A model tester reproduced it.

**Symptom.** A base image is renamed and its successor is attached. After an agent crash, its read-only disk is unplugged, and a new one is plugged in at the same socket. The new disk reads the renamed image. Without the crash it reads the successor.

**Cause.** `isNewDiskLocked` in `internal/agent/attachment.go` takes the new node for a reconnection. `recordUnpluggedNodes` runs only in `agent attach`.

**Test.** `test/reproductions/testdata/replugged_disk_reads_renamed_image.py`
