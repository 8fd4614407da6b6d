# A discard on a full thin target got no reply

A model tester of the recent fixes found it. After a backup, a third-party target rejected every write. A discard and the flush behind it hung.

**Cause.** [The wait for the discard's record](../restore/restore-undoes-last-truncation.md) treated a rejection like an outage.

**Fix.** A probe precedes the commit, and the request fails without effect if the unit rejects it.

**What failed.** Returning the unit's error [misreported a request that had taken effect](../client/failed-truncation-takes-effect.md).

**Test.** `TestFreesAreRefusedWithoutEffectWhileTheirUnitRejectsZeros`, and the script `full_thin_target_hangs_discard`.

**Cost.** See [the probe](../restore/restore-undoes-repeated-discard.md). In 0.3.0~pre4 the request completed, and a restore undid it.
