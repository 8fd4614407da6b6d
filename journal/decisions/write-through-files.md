# Ordinary files write through

**Problem.** A write to an ordinary file completed from memory, so after a fence its host had to replay it, and could do that only where nobody else had written.
The servers see layouts, not writes. Each imprecision of that record, the claim, dropped a completed write: an
[unused layout](../bugs/metadata/unused-write-layout-drops-other-hosts-write.md), a failed write, a claim with too many ranges. Bitmaps and the restoring of claims
narrowed that in three releases without closing it. No claim could ever expire, so dead clients leaked theirs.

**Decision.** A mutation of an ordinary file completes only once it is saved, as on a shared vhost-user disk before. No completed write then depends on a claim.
What remains is a write that a fence interrupts. It may have landed, so repeating it after another host's write would apply it twice.

| Evidence that nobody else has written | Result |
|---|---|
| None: always fail the write | Every fence, also a voluntary one, gives a shared disk's guest an I/O error. Rejected |
| One counter of write accesses per file, and a read to compare if it has moved | The first plan. A shared disk has other writers all the time, so nearly every write that had not landed would fail. The client would also need the old path until version 7. Rejected without being built |
| **The claim's ranges, as a record that may be dropped at any time** | Chosen. Only a write to the very blocks that another host has had fails, with `ErrOutcomeUnknown`. The client has one path at versions 6 and 7 |

Reading those blocks back was left out. It could only turn the error into a success when the other host has written the same bytes or none, and equal bytes may be that host's unsaved ones.

**What version 7 changes.** No bitmap is created, no claim is restored, and a fence frees uncommitted extents. A host keeps its newest 4,096 claims, and a process with a new
retention id ends its predecessor's, which would otherwise limit each of its grants to the requested blocks. Existing claims stay valid, so the rise needs no condition on them.

**What could not be deleted.** The bitmaps and `RestoreClaims` replay the logs of versions 4 to 6, and protect clients of 0.3.0 during a rolling upgrade.
A log that such a client has left is still replayed with its old meaning. If a unit rejects it, the file waits instead of serving other requests beside it.

**A bug on the way.** After a rejected append the client kept the size that the append would have given. `TestRejectedWriteToAnOrdinaryFileNeverLandsLater` found it.

**Not tried.** A write whose commands all got `RESERVATION CONFLICT` has not landed, and could be repeated anywhere. The first conflict closes the session, so the
other commands of a deep queue would end without a status.

**Cost.** A flush per write, and a layout commit per first write or append. Concurrent writes share both. It has not been measured on a disk.

**A model tester** ran four hosts on the same six blocks under fences, delayed replies, failovers, unit restarts and full disks, and checked that every sector is linearizable
(`TestContendedWritesTakeEffectOnce`). That found nothing. With the regrant removed, it passed three runs of 30 faults and failed one of 150, so it is a weak detector.
Interrupted overwrites, appends and zeroings undid no later truncation, discard, zeroing or write (`TestInterruptedMutationUndoesNoLaterChange`).
Reading the code found two ways to apply a write twice: [a layout request that waits across a fence](../bugs/client/queued-layout-request-repeats-write.md), which is fixed, and
[a guest's retransmission after its agent's crash](../bugs/agent/restart-repeats-shared-write.md), which has a fix of its own.
