# Earlier fence makes failed migration final (open)

A model tester found it in 0.4.0.

**Trigger.** A source's host was fenced since the disk's last write, and a migration fails after its destination has taken that disk.

**Symptom.** `image move` succeeds, but the source stays revoked until a new QEMU starts.

**Cause.** Only a take clears `Attachment.WasFenced`, so that holder is revoked instead of yielding.

**Test.** The script `earlier_fence_makes_failed_migration_final`.
