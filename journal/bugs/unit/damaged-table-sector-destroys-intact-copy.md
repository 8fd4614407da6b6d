# A damaged table sector destroyed the mirror's intact copy

**Found by** a model tester of the units.

**Symptom.** One zeroed sector of the secondary's `tags`, and an orderly restart of the primary, lost 256 blocks on both replicas.

**Cause.** The promoted replica accepted its peer's block only by its own checksum, which was the damaged part. It then invalidated the peer's copy.

**Fix.** While a pair is not in sync, the primary records each changed block. A block without a checksum is repaired from the peer if it is not among
them, and the peer's flush counter shows that it has not come back old. A deposed primary also reports regions that it changed after its last
replicated flush. A copy that is known to be current is never invalidated, even if it cannot be read at the moment. Finally, a secondary reports the
damaged entries that its start found, and is not in sync until they are repaired.

**Test.** `TestDamagedTableOfAPromotedReplicaIsRepaired`, `TestDamagedTableOfAReturningSecondaryIsRepaired`,
`TestBlockWithoutAChecksumIsRepairedOnlyIfNeitherReplicaChangedIt`.

**Cost.** One bitmap update per write, and up to 32 MiB of memory per TiB, while a pair is not in sync. Two replies of the mirror protocol carry more;
earlier releases ignore that and send none.

**Rejected, and what remains.** Trusting an entry that differs from its tag would let a lost index write vouch for a stale copy. The records live in
memory. If the new primary crashes before the resynchronization reaches the block, nothing proves the peer's copy, and the block is lost. If the
deposed primary has restarted, its copy may hold a write that was never flushed instead of the last saved one.
