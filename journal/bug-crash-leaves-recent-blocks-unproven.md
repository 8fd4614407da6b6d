# After a crash, recently saved blocks cannot be repaired (open)

**Found by** the developer of [the fix that caused it](bug-repair-revives-fenced-hosts-write.md).

**Symptom.** The primary crashes just after a flush, and the promoted replica loses an `index` sector of those blocks before the pair is in sync. They give `EIO` on both.

**Cause.** Replay marks every block since the last checkpoint as possibly unreplicated. No checksum remains to prove the copy, so the resynchronization invalidates it.

**No fix was attempted.** The earlier fix stays: both bugs need a crash and table damage at recently written blocks, but the old one replaced saved data with no error.
This one gives an error, although for more blocks. An untested approach is to recover the entry from a record header in the log whose location matches the intact tag.

**Test.** The script `crash_leaves_recent_blocks_unproven`, an expected failure.
