# A host dropped its receipt and read an old disk

**Found by** a model tester of the units.

**Symptom.** A host that returned a few seconds late read data from before its own saved write, with no error.

**Cause.** The host, and the leader, kept only the highest receipt. An old disk skips far ahead, so the receipt that exposes it is a lower one.

**Fix.** A login presents both the host's receipt and the leader's. The leader compares every heartbeat's receipt with the primary's counter and gaps,
and has the primary judge one that it seems to lack. So a host that stays idle protects the others too.

**Test.** `TestLoginPresentsBothReceipts`, `TestReceiptInAGapCountsBesideAHigherOne`, `TestLateReceiptQuarantinesAnOldDiskUntilTheRightOneReturns`.

**Cost.** One more login key, and up to 64 gaps in each status. Earlier releases ignore both.
