# A failed zeroing of zeros dropped another host's rejected write

A model tester of the fixes found this gap in [an earlier fix](failed-write-drops-other-hosts-write.md).

**Cause.** The bytes matched, so they counted as written. A retransmission would skip them and could succeed, so the claim stayed broken.

**Fix.** The leader returns those bytes to the pending write before it restores the claim. They are unchanged, so nobody has seen the request take effect there.

**Tests.** `TestMutationWithoutEffectDropsNoWriteOfAnotherHost/zeroing_of_zeros`, `TestRejectedWriteBreaksClaimsOnlyWhereItIsApplied`.

**Cost.** One more log entry after such a failure.
