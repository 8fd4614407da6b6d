# Stale claims ended a host's direct writes

A model tester of [a fix](../metadata/claim-over-bitmap-limit-drops-untouched-write.md) found it before any release had it. After one restart of an agent with three shared images of 2 TiB,
or eight killed clients of a file of 1 TiB, the host's writes to ordinary files went through the server permanently.

**Cause.** That fix reserved a bitmap for each 128 MiB of a host's write layouts and claims, and refused grants beyond 65,536. A claim outlives its replay and its client, so its reservation never ended.

**Fix.** Nothing is reserved. `claim_bitmaps` counts only the bitmaps that exist, and refuses no request.

| Option | Verdict |
|---|---|
| Count a span once for a layout and a claim of one owner | Does not help after killed clients |
| End a claim after its replay | The server does not know that no retained write needs it, and killed clients never replay |

Both also keep a limit on the size of layouts, which earlier releases did not have.

**Tests.** `TestLayoutsAndClaimsReserveNoBitmaps`, and the script `stale_claims_end_direct_writes`.

**Cost.** The earlier bug returns beyond 8 TiB of bitmaps per host.
