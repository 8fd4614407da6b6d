# A moved disk was refused after the old machine had started without it

A model tester of the fixes found it. It was never released.

**Cause.** [The check of a moved replica](outdated-configuration-readopts-removed-replica.md) compared the recorded disk id, which is that of the last process that answered, even an empty one.

**Fix.** A disk with the unit's designator, epoch and flush counter is followed too.

**Test.** The script `moved_disk_is_refused_after_empty_start`.

**Cost.** None.
