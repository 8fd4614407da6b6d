# A killed import-diff blocked the rollback

A model tester found it in 0.4.0.

**Symptom.** After `image import-diff` was killed, the rollback of the documented nightly script was refused with "attached on host admin", on every later night.

**Cause.** An attachment lasts until its host reports the end, and the administrator's command never returns to do so.

**Fix.** Since a2e974c9, a rollback releases the attachment of an import whose lease has ended (`releaseKilledImport`). The rollback waits for that lease.

**Test.** The script `killed_import_diff_blocks_rollback`, which reproduces on 0.4.0.
