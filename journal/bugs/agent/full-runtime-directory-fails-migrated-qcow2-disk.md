# Full runtime directory fails migrated qcow2 disk (open)

A model tester found it in 0.4.0.

**Trigger.** The runtime directory is full when a migrated guest with a qcow2 disk on NBD resumes.

**Symptom.** That disk's writes fail until a new QEMU starts.

**Cause.** The block job guard takes the `ENOSPC` of its record for a refusal, which is final.

**Test.** The script `full_runtime_directory_fails_migrated_qcow2_disk`.
