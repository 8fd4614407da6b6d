# A store without a readable key starts, and replaces it (open)

Found by a model tester.

**Symptom.** Both key files were missing, and one bit of the size in `store.json` was flipped. The unit started, gave `EIO` for all data, and replaced that file, which had the last copy of the key.

**Cause.** `restoreChecksumFormat` takes a corrupt manifest without key files for a store of an earlier release.

**Test.** The script `store_without_key_starts`, as an expected failure.
