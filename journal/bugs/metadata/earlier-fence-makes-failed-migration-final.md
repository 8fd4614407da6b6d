# Earlier fence makes failed migration final

A model tester found it in 0.4.0.

**Trigger.** A source's host was fenced since the disk's last write, and a migration fails after its destination has taken that disk.

**Symptom.** `image move` succeeds, but the source stays revoked until a new QEMU starts.

**Cause.** Only a take clears `Attachment.WasFenced`, so that holder is revoked instead of yielding.

**Fix.** The leader already asks a fenced holder to sync before a destination joins or an image moves. It now records a successful answer with `ConfirmReplay`.
That command has the attachment's `FenceCount` from before the question, so it cannot erase a later fence.

**Cost.** One log entry in such an open, and a field and a command of cluster version 8.

**What remains.** A source that writes during the migration, is fenced, and does not write again is still revoked. Asking again would add a sync to the downtime.

**Test.** Two cases beside "source was fenced" in `internal/metadata/ownership_test.go`, `TestDisplacementWaitsForTheReplayOfALiveHolder`, and the script `earlier_fence_makes_failed_migration_final`.
