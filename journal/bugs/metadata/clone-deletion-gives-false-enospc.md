# Clone deletion gives false ENOSPC (open)

A model tester found it in 0.4.0.

**Trigger.** A clone is deleted from a full pool.

**Symptom.** First writes get `ENOSPC` for up to 10 s more, instead of waiting.

**Cause.** `getShortageError` expects space only from deleted files, and not from pending cleanups of layers.

**Test.** The script `clone_deletion_gives_false_enospc`.
