# Disk snapshot refuses managed save

A model tester found it in 0.4.0.

**Trigger.** An NBD domain takes an external disk snapshot, and then a managed save.

**Symptom.** The save does not start.

**Cause.** The guest opened the image writable, the save has it as a read-only backing store, and `IsSameDisk` compares that.

**Fix.** A read-only disk without a saved view of its own is checked against the writable view of its name. So nobody else may have written it.

**Cost.** None.

**Test.** Two cases of `TestDecide`, and the script `disk_snapshot_refuses_managed_save`.
