# A claim beyond the limit of bitmaps dropped an untouched write

The README admitted it, and a model reproduced it with 24,897 zeroings in a sparse file of 3 TiB. The fenced host's sync reported the loss.

**Cause.** [Bitmaps](bug-fragmented-claim-drops-untouched-write.md) were allocated only when another host wrote, from one pool of 16,384 for the cluster.
That writer cannot wait for a host that may be dead, so a full pool dropped the claim's lowest range. So did one access of over 32 GiB.

**Fix.** From cluster version 6, the grant is refused instead, which costs only speed. A host gets a write layout of an ordinary file only while its bitmaps, and the 128 MiB spans
of its write layouts and claims, number at most 65,536. Every later bitmap belongs to a span that was counted then, so there is room for it. An access of over 32 GiB
splits even a full claim: each such split removes at least 255 spans, so there are few.

| Option | Verdict |
|---|---|
| A compact encoding of sparse bitmaps, or a larger pool | Passes the script, but only moves the limit |
| Make the other writer wait, or refuse it | A dead host would block it permanently |

**Tests.** `TestEveryGrantedRangeHasRoomForItsBitmaps`, `TestLargeAccessSplitsAFullClaim`, and the script `claim_over_bitmap_limit_drops_untouched_write`.

**Cost.** A host whose write layouts and claims of ordinary files span 8 TiB writes further ranges through the server, and `fencefs status` warns from 90% of that. A claim lasts until others overwrite it or its
file is deleted, so the same range counts twice after a fence. The worst case of memory rises from 64 MiB in the cluster to 256 MiB per host.

**Limit.** Layouts that were granted before version 6 had no reservation. If those of one host exceed the limit, its lowest ranges can still be dropped.
