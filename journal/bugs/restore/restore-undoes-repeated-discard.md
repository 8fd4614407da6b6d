# A restore undid a discard on a target that rejects all writes

Found by a model tester of the fixes. The servers were lost while a thin target was full, and the restore showed 4 MiB of discarded data again.

**Cause.** The target took neither the record nor zeros, so it had the same bytes as without the discard. The request completed all the same.

**Fix.** Once a cluster has had a backup, no discard or truncation is answered before its unit has the record or the zeros. To keep that wait from
lasting as long as the target is full, the leader first zeroes unused bytes of the unit's reuse log. If the unit rejects that, or has rejected an
earlier free that is still pending, the request fails before its commit. A retransmission that may have had an effect is not refused.

**What failed.** The wait alone [hung the guest](../unit/full-thin-target-hangs-discard.md). An error after the commit [misreported the request](../client/failed-truncation-takes-effect.md), and its repetition succeeded.

**Test.** The script, `TestFreesAreRefusedWithoutEffectWhileTheirUnitRejectsZeros` and `TestDiscardWaitsForAUnitThatRejectsItsRecordAfterTheCommit`.

**Cost.** After a backup, a discard or truncation of data takes one more zeroing and flush, which concurrent ones share, and up to 5 s more on a silent unit.
It gets `ENOSPC` from a target that rejects even zeros; a discard returns no space to such a target anyway. If the target fills between the probe and the record,
that one request and the next flush wait until it has space.
