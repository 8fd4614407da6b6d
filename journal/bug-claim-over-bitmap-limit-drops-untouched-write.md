# A claim beyond the limit of bitmaps drops an untouched write (open)

The README admitted it, and a model reproduced it with 24,897 zeroings in a sparse file of 3 TiB. The fenced host's sync reports the loss.
[A related entry](bug-fragmented-claim-drops-untouched-write.md) has the cause, and why no bounded state is exact.

**Tests.** The script `claim_over_bitmap_limit_drops_untouched_write`, as an expected failure. `TestClaimAtTheBitmapLimitDropsOnlyItsLowestRange` shows that the limit
holds, and admits no replay over another writer.
