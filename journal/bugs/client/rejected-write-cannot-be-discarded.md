# After a backup, a rejected write on a full thin target cannot be discarded

Found by a model tester of the fixes to the restore. [The probe before a discard](../restore/restore-undoes-repeated-discard.md) caused it.

**How it showed.** The target rejected every write. The guest discarded 4 MiB of saved data around its rejected write. That discard, each flush and a shrink got `ENOSPC`. Release 0.3.0~pre4 completes them.

**Why both promises cannot hold on a target that stores nothing.** Take two runs with the same backup and the same rejected write. In one the guest also discards the range and flushes. Then the servers
and the host are lost. The restore has only the backup and the target, whose bytes are the same in both runs. It must return the saved data in the run without the discard, so it does in the other.
Either that discard fails, or a restore undoes it.

**Decision.** The refusal stays. It is an error without effect: the saved data and the rejected write stay readable, and the write is saved once the target has space. The alternative is a wrong answer with no warning.

**Considered, and not built.**

- Dropping only the rejected write. The range would read as its older data after a discard that has succeeded.
- `UNMAP` in place of the record. A target may ignore it, wholly or for a partial granule, and the leader learns that only after the commit.
- A record on another unit. A cluster may have none, and a restore without that unit would have to distrust every other.

**Left to try.** The last two would narrow the case, to targets without a reliable `UNMAP` or to clusters of one unit. Neither removes it.

**Test.** The script.

**Fix.** Since 0.4.0, [the archive](../../decisions/metadata-archive.md) records the discard on another unit. It still fails if no unit accepts the archive, and the target rejects zeros too.
