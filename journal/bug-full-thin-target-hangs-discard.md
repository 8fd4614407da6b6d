# A discard on a full thin target got no reply

A model tester of the recent fixes found it. After a backup, a third-party target rejected every write. A discard and the flush behind it hung.

**Cause.** [The wait for the discard's record](bug-restore-undoes-last-truncation.md) treated a rejection like an outage.

**Fix.** If the unit rejects the zeros as well as the record, the discard or truncation gets that error. The free stays pending, so a repetition fails too,
and the leader records it once the unit accepts writes. GET_OUTCOME keeps waiting, because its error would make a client repeat a write.

**Test.** `TestDiscardFailsWhileItsUnitRejectsTheRecordAndTheZeros`, and the script `full_thin_target_hangs_discard`.

**Cost.** The failed request has taken effect. Release 0.3.0~pre3 reported success, which [a restore could undo](bug-backup-blocks-discard.md).
