# A discard on a full thin target got no reply

A model tester of the recent fixes found it. After a backup, a third-party target rejected every write. A discard and the flush behind it hung.

**Cause.** [The wait for the discard's record](bug-restore-undoes-last-truncation.md) treated a rejection like an outage.

**Fix.** If the unit rejects the zeros as well as the record, the request completes. The free stays pending, and the leader records it once the unit accepts writes.

**What failed.** Returning the unit's error [misreported a request that had taken effect](bug-failed-truncation-takes-effect.md).

**Test.** `TestDiscardCompletesWhileItsUnitRejectsTheRecordAndTheZeros`, and the script `full_thin_target_hangs_discard`.

**Cost.** Until then [a restore undoes it](bug-restore-undoes-repeated-discard.md), as in 0.3.0~pre3.
