# Fragmented pool stalls archive (open)

A model tester found it in 0.4.0.

**Trigger.** The pool's free space is in short runs, and the metadata grows.

**Symptom.** The archive cannot grow, so every first write and change of names waits, while `status` is healthy.

**Cause.** `ReserveArchiveArea` takes at most 128 free runs.

**Test.** The script `fragmented_pool_stalls_archive`.
