# A forced rename did not revoke an expired writer

A model tester found it.

**Symptom.** The guest of a host that had been silent for over two minutes overwrote its shared image after `image rename --force`.

**Cause.** The command revoked only if it found an open.

**Fix.** A forced command always starts a new generation of a shared image.

**Cost.** None.

**Test.** The script `forced_rename_keeps_expired_shared_writer`.
