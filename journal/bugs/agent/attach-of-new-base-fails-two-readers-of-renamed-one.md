# An agent crash hangs two readers of a renamed image in one QEMU

A model tester found it.

**Symptom.** A QEMU has two read-only nodes of a base image, which is renamed. Its successor is attached, and the agent crashes. The guest's reads get no answer. Release 0.4.0 serves them.

**Cause.** `isNewDiskLocked` in `internal/agent/attachment.go` takes a reconnection for a new disk whenever the QEMU has another node.

**Fix.** A connection is a new disk for certain only if no node has closed its socket. Otherwise [its handshake is refused once](replugged-disk-reads-renamed-image.md).

**Cost.** Each node reconnects one retry later.

**Test.** `test/reproductions/testdata/attach_of_new_base_fails_two_readers_of_renamed_one.py`
