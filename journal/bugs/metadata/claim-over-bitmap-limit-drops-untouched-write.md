# A claim beyond the limit of bitmaps dropped an untouched write

The README admitted it, and a model reproduced it with 24,897 zeroings in a sparse file of 3 TiB. The fenced host's sync reported the loss.

**Cause.** [Bitmaps](fragmented-claim-drops-untouched-write.md) were allocated only when another host wrote, from one pool of 16,384 for the cluster.
That writer cannot wait for a host that may be dead, so a full pool dropped the claim's lowest range. So did one access of over 32 GiB.

**Partial fix.** From cluster version 6, each host has 65,536 bitmaps (8 TiB), so the claims of other hosts cannot use them up. An access of over 32 GiB
splits even a full claim, up to 256 ranges beyond the limits. This moves the limits, and does not remove them.

| Option | Verdict |
|---|---|
| Reserve the bitmaps when a layout is granted, and refuse the grant at the limit | Built and withdrawn. It lost no write, but [ended direct writes in plain use](../kernel/stale-claims-end-direct-writes.md) |
| Make the other writer wait, or refuse it | A dead host would block it permanently |
| No limit | A client could exhaust the servers' memory |

**Tests.** `TestClaimLosesOnlyTouchedBlocksUpToTheBitmapLimitOfItsHost`, `TestLargeAccessSplitsAFullClaim`, `TestLargeAccessesAddABoundedNumberOfRanges`, and the scripts
`claim_over_bitmap_limit_drops_untouched_write` and `large_zeroing_splits_full_claim`.

**Cost.** The worst case of memory rises from 64 MiB in the cluster to 256 MiB per host.

**Still open.** Beyond either limit, the lowest range is dropped and the sync reports it. The first and third Go tests show that.
It has no script: that needs four times the requests of the existing one, which takes 400 s on a loaded machine.
`fencefs status` warns from 90% of the bitmaps. Bounded memory cannot record every pattern of writes in layouts of any size.

**Left to try.** The reservation, with a limit on the size of a host's layouts, once claims end after a replay or an orderly exit.
