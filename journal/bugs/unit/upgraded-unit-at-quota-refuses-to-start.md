# An upgraded unit at its quota refused to start

**Found by** a model tester.

**Symptom.** A unit exited at each start with `disk quota exceeded`.

**Cause.** The first start rewrites `store.json`, and tolerates a full file system, but `writeManifest` did not count `EDQUOT` as that.

**Fix.** It does.

**Test.** `upgraded_unit_at_quota_refuses_to_start.py`.

**Cost.** None.
