# A downgraded unit truncated its tables

**Found by** a model tester.

**Symptom.** One start of 0.3.0 on an upgraded `log` store erased the entries of the layer area, and the store never opened again.

**Cause.** 0.4.0 added `extra_size` to `store.json` without a new version.

**Fix.** The first start writes version 3, which 0.3.0 and 0.4.0 refuse before they open any other file of the store.

**Test.** `TestOpenedStoreIsRefusedByEarlierReleases`, and `downgraded_unit_truncates_its_tables.py`.

**Cost.** None: a downgrade was never supported.
