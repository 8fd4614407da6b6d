# Full runtime directory fails migrated qcow2 disk

A model tester found it in 0.4.0.

**Trigger.** The runtime directory is full when a migrated guest with a qcow2 disk on NBD resumes.

**Symptom.** That disk's writes fail until a new QEMU starts.

**Cause.** The block job guard takes the `ENOSPC` of its record for a refusal, which is final.

**Fix.** The guard logs that failure, and continues with its sample in memory.

**Cost.** If the disk then reconnects before its first write while the source is still attached, the guard has the earlier sample, and may refuse it.

**Test.** The script `full_runtime_directory_fails_migrated_qcow2_disk`.
