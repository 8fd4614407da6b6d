# One damaged block under two damaged tables made its whole region unreadable

**Found by** a model tester of the ring.

**Symptom.** A primary had a damaged sector in both copies of its table, and a damaged block under it, while its secondary was out of sync. Up to 256 blocks gave `EIO` on both replicas, although each had an intact copy.

**Cause.** The table is rebuilt from the data and verified by the directory's digest. That showed an error, but not its block, so no block and no copy of the secondary had a proof.

**Fix.** The directory also has the XOR of the region's checksums. It gives the error of one checksum, and the digest matches for only one block.
The alternative was to try the secondary's copies against the digest. That needs no new field and covers several blocks, but does nothing without a mirror, or if the damaged block has changed since.

**Test.** `TestOneDamagedBlockUnderTwoDamagedTablesKeepsItsChecksum`, `TestDamagedBlockUnderTwoDamagedTablesIsRepairedFromAStaleSecondary`.

**Cost.** 64 instead of 56 MiB of memory per TiB. Several damaged blocks are still a [known issue](../../../README.md#known-issues).

**The first fix could serve damaged blocks.** Its digest was FNV-1a of 32 bits. Trying 256 candidates against it let several damaged blocks pass for one about once in 2^24 such regions.
A second model tester also found that its multiplication carries only upwards, so two errors in the top bit of their checksums always cancelled, and both blocks were served (`TestEqualErrorsOfTwoBlocksAreNeverServed`).
The digest is now XXH64, in bytes that the record had spare. All candidates together pass wrongly less than once in 2^42, while one damaged block passes its own checksum once in 2^32.

**Several damaged blocks.** If the stale secondary has their current copies, a proof exists: some combination of the two replicas' checksums has the digest. The XOR is linear, so Gaussian elimination decides 32 of the differing blocks,
and up to 2^21 combinations of the others are tried, the smallest first (`TestDamagedBlocksUnderTwoDamagedTablesAreRepairedFromAStaleSecondary`). Two cases stay open. A larger search is infeasible in general.
And a sweep of a later write to the region replaces the digest; keeping it would also need the old checksum of every block that is overwritten afterwards.

**A third copy of the table was built, and rejected.** It was to cover two damaged blocks without a mirror, the case of the [fault model](../../../docs/guarantees.md#what-no-design-prevents).
The change made `filePair` three files, and raised `newRegionCost` from 4 blocks to 6. On a simulated disk:

| Case | Two copies | Three |
|---|--:|--:|
| Corrupt blocks, with 2 damaged ones under a page that 2 tables have lost | 256 | 2 |
| The same, if 3 have lost it | | 256 |
| Overwrites of 4,096 regions on the full disk of a store that had two copies | All 32,768 succeed | `ENOSPC` at the 7,771st |

So the case returns with one more damaged sector, each swept page costs three writes instead of two, and an upgraded store on a full disk loses its overwrites: nothing has reserved the third page.
A copy that may be missing would avoid the last, as `copies.v1` of the `log` engine does, but not the others.

**A second reading of that entry's proof.** It holds for damage at unknown positions. If the two blocks are unreadable or zeroed, their positions are known and the XOR leaves 2^32 candidates, among which the digest of 64 bits errs once in 2^32.
That proves the other blocks as well as a checksum does, but takes 2^32 digests of 1 KiB, or minutes for each region. It was not built.
