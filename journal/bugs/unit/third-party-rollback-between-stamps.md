# A third-party unit's rollback between two stamps went unnoticed

A model tester of the fixes found it. The target returned on a copy taken after the latest stamp, and a guest read old data in place of a flushed
write.

**Cause.** Only the leader advances [the stamp](third-party-old-disk-serves-stale-data.md), once a second. A host's flush leaves no witness on a
target that has no flush counter.

**Fix.** For each file, a host keeps the checksums of its 64 latest saved writes on such a unit, at most 8 per flush. It drops one before anything may
change its range. It reads them back before the file uses a new session, and in the background if the file is idle. A mismatch fails the file's handles for good.

A second model tester showed that this missed a zeroing, and a write that a later one overlapped in part. The checksums are now per sector, and cover the start of a zeroing too.

**Test.** `TestHostDetectsTheRollbackOfAThirdPartyUnit`, which also has files that were zeroed, truncated and recalled, and must not fail.

**Cost.** Up to 8 checksums per flush, and 64 reads per file after a login.

**Rejected.** Waiting for the newer disk: by then the leader has stamped the old one, and other hosts may have written to it.

**Remaining.** A host that has died, closed the file or lost its layout knows nothing, and a later open reads the reverted data (the script's `--dead-host`).
Closing that would make every flush wait for a server, against the promise that overwrites continue without one.

A second review confirmed that. With the servers paused, only the host and the target see the flush. After the script's faults, every surviving node has the state that it
would have if the guest had never written, and the target had merely restarted. The read must succeed in that case, so it does in this one. A mark that the host writes to the
target reverts with it. A mark on another unit would make a silent unit delay files that are not on it, and a cluster may have no other unit.

A third review considered the dead host's own disk. A reader on another host cannot consult it, and waiting for it would keep every dead host's images
from being taken over after any restart of the target. Nothing is left to try.
