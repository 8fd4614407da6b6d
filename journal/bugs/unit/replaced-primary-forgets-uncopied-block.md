# Healing erased a kept slot once the primary that had failed to copy a block was replaced

Found by a model tester, from the code.

**Symptom.** Healing kept a slot with the only intact copy of a block. The primary was then replaced by a returning copy, whose catch-up reads no unchanged block, and nothing kept the slot any more.

**Cause.** Only the primary that could not copy the block stored that epoch.

**Fix.** The epoch is part of the state that both replicas share, so it reaches every copy that is synchronized from that one.

**Cost.** None.

**Test.** `TestBothReplicasReportAnUncopiedBlock`.
