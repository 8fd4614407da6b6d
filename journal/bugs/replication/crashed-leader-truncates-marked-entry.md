# A crashed leader truncated the last copy of a marked entry

It was a known issue without a script. The model that [undid the rule for drained units](drained-witnesses-fork-log-after-revert.md) found that
`reverted_server_undoes_rename --no-witness --drained` then shows it, as it does on 0.3.0~pre4. Two of three units had the mark of a rename, and the leader was killed right after the reply.
A reverted server was elected while those units were down. They returned together with the old leader, and the servers stopped until a restore.

**Cause.** A server stores its commit index lazily. The old leader restarted without it, and let the new one truncate the rename before that had read the marks.

**Fix.** A unit gets a mark only once every server has the entry, or the leader has synced a commit index that covers it. A server truncates no entry up to that index,
so it reports a conflict, and the marks decide for its log. No format or message changes.

**Test.** `TestRetainedMarkIsCommittedAfterAPowerLoss`, `TestMarkOnEveryServerNeedsNoSync`, and that script.

**Cost.** While a server is down or behind, a swap or stamp of a new mark waits for one more sync of the leader's log. It was not measured.

**Not changed.** The entry can still be truncated if that leader also loses its disk, or ran an earlier release. The simulators give marks without the sync, so they still accept that outcome.
