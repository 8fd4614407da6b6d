# A guest that was saved on a full disk could not be restored

Found by a model tester who reviewed earlier fixes. A vhost-user guest was saved, and its QEMU exited, while a unit's disk was full. Space was freed and
its write was saved, but every restore was refused.

**Cause.** The agent tried `RecordHandoff` once. After `ErrWriteRejected` only the detach was deferred, and the stop record was removed.

**Fix.** The draining `File` keeps the fingerprint, and records the handoff before it closes, if it has lost no write and is still the holder. The agent
keeps the stop record as long as the attachment's record, so that the next agent can do the same.

**Test.** `TestVhostUserGuestThatExitsOnAFullDiskIsRestoredOnceItsWritesAreSaved` in `test/agent`, also with a restart of the agent. It requires the refusal
while the disk is full.

**Cost.** One small file stays in the runtime directory until the agent's next start. Nothing else was tried.
