# Disk snapshot refuses managed save (open)

A model tester found it in 0.4.0.

**Trigger.** An NBD domain takes an external disk snapshot, and then a managed save.

**Symptom.** The save does not start.

**Cause.** The guest opened the image writable, the save has it as a read-only backing store, and `IsSameDisk` compares that.

**Test.** The script `disk_snapshot_refuses_managed_save`.
