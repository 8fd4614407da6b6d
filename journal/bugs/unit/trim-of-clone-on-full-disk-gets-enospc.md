# Trim of clone on full disk gets ENOSPC (open)

A model tester found it in 0.4.0.

**Trigger.** A clone's guest discards inherited data while the disk is full.

**Symptom.** The discard gets `ENOSPC`.

**Cause.** Zeroing inherited data needs a map page for each region. That is from the code, and was not traced.

**Test.** The script `trim_of_clone_on_full_disk_gets_enospc`.
