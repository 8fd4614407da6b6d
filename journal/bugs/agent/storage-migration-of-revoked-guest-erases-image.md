# Storage migration of a revoked guest erases its image

A model tester found it in the fix of [the erased target](erased-target-refuses-storage-migration.md). No release has it.

**Symptom.** A guest has lost its qcow2 image, and another user has written that. `virsh migrate --copy-storage-all` of the guest then zeroes those writes, wherever the guest's cached tables have holes.

**Cause.** The agent opens an announced destination as for a booting guest if the servers refuse it as outdated. It then has no source to watch, and the source's last flush fails only after the job.

**Fix.** That change was undone. The refusal that it had removed now names a remedy.

**Test.** The script `storage_migration_of_revoked_guest_erases_image`, also with `--move`.
