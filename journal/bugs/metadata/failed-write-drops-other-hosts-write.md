# A failed write dropped another host's rejected write

A model tester of the fixes found it on a full disk. One host's write failed, or it only allocated, and another host's completed write there was lost.

**Cause.** `PrepareWrite` breaks other hosts' claims before any data is written.

**Fix.** From cluster version 5, an allocation breaks no claim. If a mediated write, zeroing or discard fails, the leader applies `RestoreClaims` before it
releases its hold. That covers the blocks that it has not sent and, after a unit's rejection, those that read the same as before.

**Tests.** `TestMutationWithoutEffectDropsNoWriteOfAnotherHost`, `TestRejectedWriteBreaksClaimsOnlyWhereItIsApplied`, `TestRestoreClaimsUndoesOnlyItsOwnWrite`.

**Cost.** A mediated write first reads the claimed blocks that it covers. A write layout still takes its range, whatever its holder then writes. So does a write whose
leader fails, and a rejected zeroing of whole blocks.

**Rejected.** Breaking the claim after the write needs no undo. But after a leader's crash in between, a replay could overwrite data that others have read.
