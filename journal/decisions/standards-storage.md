# The storage code against the texts that it assumes

## Problem

Earlier reviews compared the code with the standards from memory, and the conformance suites and fault runs passed. This one read the
texts. It found two ways to lose acknowledged data, neither of which any test had reached.

## Sources opened

| Source | Parts |
|---|---|
| RFC 7143 | §4.2.2 to §4.2.5 (without §4.2.3.4), §4.2.7.1-2, §4.3, §4.4.2-3, §6, §7.1.4.4, §7.3-4, §7.7-9, §7.13, §9.2, §11 (without SNACK and the PDU diagrams), §12.1.3, §13, appendix C |
| SPC-4 revision 36f, in a text conversion whose tables have lost their bit positions | §5.13.1, §5.13.7-11, §6.13.3-6, §6.14, §6.15.1-2, §6.15.4, §6.16.1-3, §6.33, §6.35.1-2, §7.5.8, §7.8.6.1-6 |
| SBC-4 revision 22, likewise | §4.7.3.4.4, part of table 13, §5.6, §5.33-35, §5.52-53, §6.6.4, the FUA bit of READ and WRITE |
| etcd raft 3.7.0 | `doc.go`, `Ready`, `rawnode.go`, `read_only.go`, `AsyncStorageWrites`, the step functions |
| Pebble 2.1.7 | `WriteOptions`, `Get`, `Apply`, `DeleteRange`, the iterator, the replay in `Open` |
| Linux man-pages 6.03 | fsync(2), fallocate(2), msync(2), O_DIRECT in open(2) |

Not found: SAM-5, SBC-3, and SPC-4 §4.5 on sense data. The rule on deferred errors comes from a second-hand quotation. Task attributes and the
precedence of unit attentions remain unchecked, and bit positions rest on libiscsi's tests and the Linux initiator. rename(2) and the kernel's documentation were not read.

Comments now cite only numbers that could be confirmed. The SBC-3 numbers became SBC-4's, and those of SAM-5 were dropped, except §5.14,
which a quotation confirms. One was wrong: the sense codes are in SPC-4 §E.2, not annex D.

## Faults that could lose data

**A term won twice.** With asynchronous storage writes, raft says that every message in `Ready.Messages` may be sent at once, and that includes
a vote request. A candidate whose disk is stalled then wins on the others' votes, and sends the first entry of its term. If it crashes, it restarts in the
previous term with a shorter log, campaigns for the same term, and a server that voted for it votes for it again. Two different entries now have one term and index.
`TestCandidateWithStalledDiskWinsNoTermTwice` lost an acknowledged command that way. The code followed the library's contract; the fault showed only
in its step functions. Vote requests now wait for the write of the term, so an election takes two syncs in sequence instead of two in parallel.

**A deferred error.** A target reports a failed write-back on a later command. The initiator ignored the bit that says so. On a READ it became that read's
MEDIUM ERROR, and the next flush reported the lost write as saved. A deferred error now ends the session, which replays every unsynced write. So does a reset
unit attention after a write. Our own units report neither, so this concerns third-party targets only.

## Other mismatches, all fixed with a test

| Text | The code did |
|---|---|
| raft `doc.go`, on removing one of two members | Dropped the commit-only append after a membership change. If the removed leader then stopped, the other server was never elected |
| raft `read_only.go` | Left a read waiting, until the next one, when its only follower was removed |
| RFC §4.2.3.2 | A reset of a standalone unit left the other sessions' queued commands to run |
| §4.2.4, §9.2, §11.13.5 | Closed without a status, or gave the wrong one, for a command during login, a missing name, an unknown session type and CHAP keys out of order |
| §4.3 | Answered pings in a discovery session. Such a session needs no secret and never ended; it now ends after 15 s |
| §6.1, §11.11.1, §13.12, appendix C | Target: no continued text and no new MaxRecvDataSegmentLength after login, `Reject` for unknown keys, `SendTargets=All` in a normal session |
| §6.2, §6.2.1 | Initiator: no continued text, no answer to the target's own proposals, and no check of the selected digest |
| §6.2.2, §6.3, §13.24 | Target: echoed invalid values, accepted a renegotiation, and did not know iSCSIProtocolLevel |
| §4.2.2.1, §11.8.4 | Initiator: took a MaxCmdSN below ExpCmdSN - 1, and hung on an R2T for no data |
| §11.6.1, §11.8 | Target: hung after the abort of a command that was numbered but never sent, and after a short burst |
| §13.8 | Put the portal group tag in a redirect |
| §13.11, §13.14 | Ignored ImmediateData and FirstBurstLength on receipt; the initiator could exceed MaxBurstLength |
| SPC-4 §6.35.1, §7.8.6 | Returned standard data instead of a VPD page for a missing LUN, and ignored the high byte of a service action |

A wrong guess: table 67 says that a REGISTER of key 0 from an unregistered nexus does nothing, so one commit stopped it from advancing PRgeneration.
§6.15.2 counts it. The change was reverted.

A false alarm: `iscsi-test-cu --test ALL` failed 12 tests of READ(16), WRITE(16) and WRITE SAME(16), also on version 0.1.0, while each family passed alone.
A proxy that printed the CDBs showed the tool sending 1 in byte 13 of every READ(16), so that 256 blocks became 257. The unit's answers were right.

## Departures that remain

| Text | Departure | Why |
|---|---|---|
| raft: a write with responses must be durable | A write of only the commit index is not synced | `Ready.MustSync` permits it, and no response depends on that index. The append of a membership change syncs the commit of the one before |
| raft: an id is never reused | The id follows from the name | Recovery bounds what the earlier disk promised |
| RFC §9.2.1, §13.1 | No mutual CHAP; no digests in the initiator | Not built. A target that requires digests refuses the login |
| §6.3 | A key may be repeated with the same value | It changes nothing |
| §4.2.3.3 | An abort does not wait for solicited data | Late data is discarded, and a dead initiator cannot block the answer |
| §4.2.3.2 | In a cluster a reset affects only its sender | No host may disturb another |
| §6.3.5.1, §11.14.5 | No unit attention for a lost session, nor for a nexus without one | Hosts replay on every new session, and a fenced host gets RESERVATION CONFLICT |
| §7.4.2 | A discovery session reinstates nothing | It is unauthenticated |
| §11.4.8 | ExpDataSN carries part of the flush receipt | Only after the private key was negotiated |
| §11.13.5 | The initiator follows a redirect only to a configured portal | A target cannot make a host dial elsewhere |
| §11.15.1, §12.1.3 | A logout's CID and CHAP_N are ignored | A session has one connection, and the initiator name selects the secret |
| SPC-4 §5.13.11.2.4, §5.13.11.2.7 | PREEMPT and CLEAR abort held commands too | Stricter than required |
| §6.13.3, §6.14 | No MODE SELECT; the mask of changeable values is all zeros | Nothing is changeable |
| §7.8.6.4, §7.8.6.6 | The vendor name is unregistered, and the designator's company id is random | Stored designators cannot change |
| SBC-4 §5.33 | A flush with IMMED still waits | Stricter than required |

Pebble's use matched its text: a synced batch covers earlier ones, values are copied before their closer, and `Open` flushes what it replays, so an
entry that a killed process wrote but did not sync is durable before it is acknowledged. The log store uses neither ingestion nor Pebble snapshots. The unit's store departs from two
recommendations of the man pages. It syncs its mapped index with fdatasync instead of msync, which relies on Linux tracking dirty mapped pages. It also
mixes O_DIRECT writes with cached reads of one file, so it verifies every cached block and reads the disk after a mismatch.

## Memory per session

A write that lacks its data makes all later commands wait, each with up to 256 KiB of immediate data: 256 MiB for a full window, and 128 MiB more for four
solicited writes. Reads were worse. Batches were cut by the PDU's transfer length, but a read allocates what its CDB says, so 1,024 reads that announced no data could hold 32 GiB.

| Option for the writes | Verdict |
|---|---|
| Stop reading the socket | Deadlock: the missing data is behind those commands |
| TASK SET FULL | Not built. An initiator that retries a bounded number of times would fail its guest's write |
| A smaller window | Not built. It would slow every session for the sake of a rare one |
| Beyond 16 MiB, drop the immediate data and solicit it again | Chosen. §4.2.5.2 discourages it but obliges the initiator to answer, and no command fails |

A batch now also ends at 16 MiB of replies, and waits for them outside the nexus's mutex. Figures from 8 cores of an overloaded 32-core virtual machine, old and new alternately:

| | Before | After |
|---|---|---|
| Peak resident MiB, a full window of writes that never get their data (store on disk, one run) | 423 | 86 |
| The same for 32 reads of 32 MiB that announce no data | 456 | 232 |
| Unit CPU seconds, `qemu-img bench -w -s 1M -c 3000 -d 160`, tmpfs | 4.9, 5.8, 5.6 | 5.1, 5.7, 5.6 |
| Elapsed seconds of those runs | 6.8, 9.2, 8.0 | 7.4, 6.1, 12.8 |
| Unit µs per write, `curlew-saturation` with 12 hosts, 2 units, 200 images, no allocations, 5 s, tmpfs | 4.67, 4.73, 3.97 | 4.26, 4.13, 4.15 |

The speeds differ by less than the noise.

That bound is per session, and the 1,024 sessions of one initiator name could still hold 112 GiB. Fewer sessions would not do: a host has one per client, and
even 64 hold 7 GiB. Making a session wait for memory would let one paused process stall the others of its host. So a session that takes its
name beyond 1 GiB is closed, which a host survives by replaying. The sum is computed only when a session's buffers grow by 1 MiB, so small requests share no counter.
