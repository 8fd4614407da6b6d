# Overwrites after snapshot exceed unit size (open)

A model tester found it in 0.4.0.

**Trigger.** Guests overwrite much data after a snapshot.

**Symptom.** The unit grows past its size, and can fill a file system of the advised size.

**Cause.** The layer pool's limit is the unit's whole size, whatever its extents take.

**Test.** The script `overwrites_after_snapshot_exceed_unit_size`.
