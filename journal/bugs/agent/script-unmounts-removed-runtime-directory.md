# A script unmounts a removed runtime directory

A run of CI showed it once, after `full_runtime_directory_fails_migrated_qcow2_disk` had passed its checks.

**Symptom.** `umount` of the agent's runtime directory failed, because that no longer existed.

**Cause.** Inferred from the code. The script ended `fencefs up` first, which released the lock on its reservation. An `up` in another script's mount namespace cannot see that cluster's directory, so it removed the reservation as stale, and with it the mount point.

**Fix.** The script unmounts while its `up` is running.
