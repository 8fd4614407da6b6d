# A deleted file of 512 extents leaked space

A model tester of the servers found it: `fencefs check` failed for good after the deletion of a file with 512 committed extents and an orphan before
them.

**Cause.** A reclaim step frees the suffix with the last 512 committed extents, and the reclaim ended once no committed extent was left.

**Fix.** From cluster version 3, the last step frees the whole file. The rise to version 3 frees the extents that had leaked.

**Tests.** `TestReclaimFreesAnOrphanBeforeTheLastStep`, at both versions.

**Cost.** None. Nothing else was tried.
