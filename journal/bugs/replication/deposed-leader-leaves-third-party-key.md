# A deposed leader left its key on a third-party unit

A model tester of the operator's tools found it. A paused leader's REGISTER arrived after its successor's takeover, and `check` failed from then on. No data was harmed.

**Cause.** The end of a term closes its sessions, so that leader cannot unregister. Only a takeover removed such keys.

**Fix.** The leader reads the keys of each third-party unit every 5 s, and preempts those of earlier terms and the probe's.

**Test.** `TestLateKeyOfADeposedLeaderIsRemoved`.
