# A failed `import-diff` is reported as another attachment

A model tester found it.

**Symptom.** After a failed import, `image export` said that the image is in use by another attachment. `image info` showed no holder and nothing that the image waits for, so no command named the rollback.

**Cause.** The text of `checkNotImported` does not pass through NFS, and the admin API does not report `Image.HasPartialImport`.

**Fix.** `image info` shows that text under "Waiting for", and an export fails with it before it opens the image.

**Test.** The script `failed_import_diff_is_reported_as_use`.
