# A WRITE that a failover interrupted took effect twice

A model found it among the documents' exceptions, and reproduced it. A host read an interrupted WRITE's data from the next leader, and overwrote it. The
retransmission then brought the data back. WRITE_SAME and DEALLOCATE had the same fault.

**Cause.** The data reached the unit before the log recorded the request, so the next leader could not tell a retransmission from a new request.

**Fix.** On an ordinary file, the leader first logs the ranges with a checksum per sector. Before anything else changes them, the next leader reads and
flushes them, and logs which sectors match. The retransmission omits those. The invariant is that a byte is omitted only if the file durably held it while the
request was outstanding. The record is found by session, slot and sequence number, so a request that has one gets no NFS4ERR_DELAY from its operation.

| Option | Verdict |
|---|---|
| Skip the write if the range has changed since the failover | Drops a new request that follows the other host's write |
| Block the range until the retransmission | Linux reconnects only to its mounted address, so that may never come |
| Log the data, and let the next leader finish the write | Correct, but all mediated data then passes through Raft |
| Log the range, and record what others overwrite | A dead writer would keep layouts from that range, and a second interrupted write makes the record inexact |
| Recognize a repeated WRITE by its data | Drops a new write of equal data, which is worse than the bug |
| Count every matching sector | A write that never landed matches where it changes nothing, and would then be mixed with the other host's. So [a changed sector](../metadata/interrupted-write-is-mixed-with-other-write.md) must match too |

**Test.** `TestInterruptedRequestTakesEffectOnce`, `TestAbortedWriteIsRepeatedWhole`, `TestTornWriteIsRepeatedOnlyWhereItWasLost`,
`TestInterruptedDeallocationFreesItsBlocksOnce`, `TestInterruptedDeallocationRepeatsNoStep`, `TestResolvedWriteSurvivesPowerLossAndExpiry`, and the script `interrupted_write_takes_effect_twice`.

**Cost.** A mediated write to an ordinary file or a shared image takes a read and two log entries, instead of one or none, and 1.9% of its size in the log. Cluster version 5 adds
two commands and two tables. If the leader and a unit fail together, a retransmission to that unit waits for it. Linux drains its session after a failover, so that mount's other files wait too.

**The Go client** also repeated a write that had taken effect: after its session had expired, and after a later compound of the same call had failed. It now asks with GET_OUTCOME, and
skips the saved bytes (`TestMediatedWriteRepeatsNoCompoundThatHasTakenEffect`). A compound that has [landed in part](../metadata/partly-landed-write-repeats.md) has more cases.
