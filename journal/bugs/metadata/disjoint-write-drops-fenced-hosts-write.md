# A write to another block dropped a fenced host's completed write

Model testers of the clients, of the servers and of recorded histories found it. host1 wrote block 5 of an ordinary file, and the fenced host0 lost
its write to block 100.

**Cause.** A grant broke a claim in its whole window, of up to 64 MiB, if the claim overlapped the required blocks.

**Fix.** From cluster version 3, such a grant covers only the required blocks.

**Test.** `TestGrantBreaksAClaimOnlyInItsRequiredBlocks`.

**Cost.** Inside another owner's claim, each first write needs its own layout request. Ending a claim when its owner returns a layout was rejected: a
recall can make it return a range before it has replayed there.
