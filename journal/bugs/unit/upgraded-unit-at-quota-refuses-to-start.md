# An upgraded unit at its quota refuses to start (open)

Found by a model tester.

**Symptom.** With `EDQUOT` injected into the replacement of `store.json`, the first start of this release on a store of 0.4.0 failed. With `ENOSPC` it succeeded.

**Cause.** `writeManifest` does not map `EDQUOT` to `ErrNoSpace`, as the engines do.

**Test.** The script `upgraded_unit_at_quota_refuses_to_start`, as an expected failure.
