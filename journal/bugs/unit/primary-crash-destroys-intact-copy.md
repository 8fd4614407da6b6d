# A crashed primary with a damaged table destroyed the intact copy

**Found by** the model that fixed `bugs/unit/pair-restart-destroys-intact-copy.md`.

**Symptom.** The primary saved a write while its secondary was down, was killed, and had one zeroed table sector. The resynchronization lost that
sector's 256 blocks on both replicas.

**Cause.** The crash lost the record of changed blocks, and the damage lost their checksums. Nothing proved that the secondary had their last
version.

**Fix.** The log already lists every change before it is durable. While a pair is not in sync, the store saves the set of changed blocks before
each checkpoint, and replay adds the rest. The file names a position in the log, so one that a checkpoint has passed is ignored. It is removed
before an old or empty peer gets a flush counter.

Reading the code showed a second way to the same loss. If an in-sync pair crashed during a flush, one replica had the lower counter and was
taken for an old disk. It now needs only the counter that the leader and the hosts have seen, unless its own runtime directory shows it to be old.

**Test.** `TestDamagedTableOfACrashedPrimaryIsRepaired`, `TestPeerThatLacksAFlushIsUsedForRepairsUnlessItIsOld`,
`TestPartlyResynchronizedEmptyPeerIsNotUsedForRepairs`, `TestChangeSetSurvivesACrash`, `TestOutdatedOrCorruptChangeSetIsIgnored`.

**Cost.** Four more syncs at a failover. While a pair is not in sync, each checkpoint writes a file of up to 32 MiB per TiB, and as much memory is used.

**Rejected, and what remains.** A write-intent bitmap needs a sync before the first write to each region, and with regions large enough for that,
one write would leave all 256 blocks unproven. A disk that is too full for the file, or that damages it too, still loses the proof in a crash.
For unflushed writes, see `bugs/unit/repair-revives-fenced-hosts-write.md`.
