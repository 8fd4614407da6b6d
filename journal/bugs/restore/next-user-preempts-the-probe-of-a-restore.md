# The next user of a third-party unit preempted a restore's probe

**Found by** one failure of `TestRestoreLeavesARemovedThirdPartyUnitToItsNextUser`.

**How it showed.** The restore left the unit unchanged, but gave `SCSI RESERVATION CONFLICT` as the cause, instead of its erasure by another `unit add`.

**Cause.** A restore registers `ProbeKey` to read a third-party unit, and the leader of the cluster that uses the unit now preempts that key every 5 s.
That it did so between the registration and the read is inferred: the other cluster's second check was due about 1 s before the restore took over its units.

**Fix.** After a failed read of the incarnation, the restore lists the keys. If its own is gone, it registers and reads again.

**Test.** `TestIncarnationIsReadAfterALeaderHasPreemptedTheProbe` gives the same error without the fix.

**Cost.** One READ KEYS for a unit that is refused.
