# A fragmented claim dropped an untouched write

The documents admitted it, and a developer's script confirmed it. While a host was fenced, others wrote more than 16,384 separate ranges inside its former
layout of an ordinary file. Its unsynced writes in the lowest ranges were then dropped, although nobody had touched them, and its syncs failed.

**Cause.** A claim has at most 16,384 ranges, and a further split dropped the lowest.

**Fix.** From cluster version 4, a claim that may not be split keeps its ranges, and a new table marks the touched blocks in bitmaps of 4 KiB per 128 MiB.
The answer is exact for any number of writes.

**Tests.** `TestClaimAtItsRangeLimitLosesOnlyTouchedBlocks` in `internal/metadata` compares it with a list of blocks. The script
`fragmented_claim_drops_untouched_write` passes.

**Cost.** One more table in snapshots, and at most 64 MiB of bitmaps. That bound is now on area: until [a later fix raised it](claim-over-bitmap-limit-drops-untouched-write.md), the lowest range was still dropped once the cluster's
bitmaps described 2 TiB, or if one access of more than 32 GiB would split a full claim.

**Rejected.** Only the silent host knows where its unsynced writes are, so no bounded state is exact for layouts of every size.

- Making the other writers wait at the limit lets a dead host block them permanently.
- Forgetting a foreign write lets the replay overwrite saved data.
- More ranges per claim let the claim of one dead process use up those of its whole host.
- A client with at most 128 MiB of write layouts per file would need a LAYOUTGET for most random writes.
