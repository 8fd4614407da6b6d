# A transient read error in a resynchronization lost data

**Found by** a model tester of the units.

**Symptom.** 0.3 s of read errors on the primary, and a later restart, lost 3 MiB on both replicas.

**Cause.** The first error invalidated the secondary's block, and the pair became in sync. After a promotion the invalid entry matched nothing, and
was copied over the intact block.

**Fix.** The primary retries such blocks before it reports the pair synchronized, and afterwards. An invalidation carries the block's checksum. A
replica that has this checksum keeps its copy, and one that stores it can recognize the right copy later. Two related faults are fixed too: a partly
failed discard is now mirrored, and a secondary whose store fails stops, as a primary does.

**Test.** `TestResynchronizationRetriesAnUnreadableBlock`, `TestBlockThatStayedUnreadableSurvivesAPromotion`,
`TestReplicasAgreeAfterAPartlyFailedDeallocation`, `TestSecondaryStopsAfterAFailedFlush`.

**Cost.** A bad sector lengthens a resynchronization by 10 s. With more than 64 MiB unreadable it does not finish.

**Rejected, and what remains.** Retrying for ever would let one bad sector leave a whole unit with one copy.
