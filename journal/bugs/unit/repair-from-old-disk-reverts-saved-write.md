# A repair from an old disk reverted saved writes

A model tester of the fixes found it. It was never released.

**Cause.** [An earlier fix](primary-crash-destroys-intact-copy.md) trusted a peer that had the flush counter which the leader had last seen. The leader can be a poll or a whole outage behind.

**Fix.** The record of unflushed blocks stores the flush counter from which it is complete, and the peer needs that one too.

**Test.** The script `repair_from_old_disk_reverts_saved_write`.

**Cost.** After a promotion, a former primary that lacks the last flush may not count as a source of repairs.
