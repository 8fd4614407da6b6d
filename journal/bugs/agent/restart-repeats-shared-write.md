# A guest repeated a write to a shared image after its agent's crash

A model tester found it over NBD. A vhost-user guest had it too.

**Symptom.** A write lands, and its agent dies before the reply. Another host reads it and writes the block. QEMU reconnects and sends the write again, which replaces the later one.

**Cause.** The log of an ordinary file [ends with its process](../../decisions/write-through-files.md), so the next agent took the retransmission for a new write.

| Option | Verdict |
|---|---|
| Keep that log in the runtime directory, and replay it at the start | It misses a write that was saved but not answered, and those through the server. It would also apply the write of a dead guest hours later |
| Fail every write that may be a retransmission | Each crash would give the guests of shared disks I/O errors |
| Answer a recorded, completed write with success | Over NBD a new write can look the same, and would be lost |
| Mark a repetition, and write it only under the claim of the earlier process | The first plan. A write that waited for its layout has no claim, and neither has any after an orderly stop: both false errors. A claim also proves too little, see below |
| **Record how far each attempt got** | Chosen |

**Fix.** The agent keeps each modification of a shared attachment in a mapped file of 1 MiB (`internal/agent/resend`), with a `client.Progress` that the client advances under the inode's mutex.
vhost-user matches a resubmission by its sequence and head. NBD matches offset, length and checksum, once, against the requests of closed connections.
An entry ends when its cookie or head is reused, which proves that the reply was read. For NBD it also ends after 1,024 later completions, but not when the guest overwrites it (see the last section).

| Bytes of the earlier attempt | The repetition |
|---|---|
| Never sent | writes them |
| Under a layout when the process ended | writes them under the claim, or fails |
| Saved, or sent through the server | writes nothing. It succeeds if the file has those bytes, and fails otherwise |

The retention id now persists in `process.json`, so the claims outlast a restart. The limits per host still bound them.

**A claim alone proves too little.** It says that no other host has written since the latest fence that added to it. Each of these would replace a later write, and has a case in `TestRepetitionReplacesNoLaterWrite` that fails without its check:

- The write was saved, another host wrote, and the first host got the layout back before its crash. So saved bytes are only compared.
- The new process has a layout there, which the server accepts in place of a claim. So it returns its layouts first.
- A second fence or crash has turned that layout into a claim. So only the first key of the very next process repeats.
- Another guest of the same host has written. So the process records what it has modified.

**What remains** are false errors, which the [known issues](../../../README.md#known-issues) list: a request through the server that had not landed, a second crash or fence before the repetition, and a new NBD write that equals a recent one which another host has replaced.

**Not measured.** A modification of a shared image now costs two allocations, a scan of the live entries, and over NBD a CRC-32C. Other images pay one atomic load per batch.

**Tests.** `agent_restart_repeats_shared_write`, `TestResubmittedVhostUserWriteReplacesNoLaterWrite`, `TestUncontendedWritesToASharedImageSurviveAgentRestarts`.

## What a model tester found

- **A loss that this fix had added, on images that are not shared.** A copy of a retention directory kept the retention id, so the server took a clone and its original for one writer.
  The fenced original replayed over what the clone had saved, and its sync succeeded. `process.json` now names its boot and the directory's inode, and is ignored elsewhere (`TestCopyOfARetentionDirectoryIsAnotherWriter`).
- The false error for a new NBD request has no time limit, covers zeroings and discards, and needs no restart: the close of a second connection suffices. A retry succeeded each time.
- 16 NBD workloads, each with 5 kills or 5 orderly restarts of the agent, gave no error and no wrong read. They had writes of 1,000 bytes to 4 MiB, zeroings and discards, and 4 had a second host on adjacent blocks.
- Only read, not reproduced: `recordStart` precedes a `retain` that can find the log full. If the log then drains, those unsent bytes count as saved, so a crash before they land would give `EIO`.
- Not tried: a restore, a failover or a power loss between the crash and the repetition.

## Overlapping writes and a lost table

An entry used to end when its guest overwrote it, so a guest with overlapping writes in flight resent the first as a new one. Keeping the entry alone would fail an uncontended guest that writes A, B and A around a restart.
`SIOCOUTQ` could show that a reply was read, but not to the next agent.

So an entry now lists its guest's later modifications, and a repetition proceeds as a new write if its range holds only those, by checksum, and its own data. Otherwise it is compared as before.
The first version accepted any overlapping entry, and so replaced another host's write that had restored earlier data, as the release of a lock does. The slots now record their order.
Another host's write of the very bytes of the guest's later one is not seen; the guest had both in flight, so the repetition may follow it.

The attachment's record now says that a table exists, and a guest whose table is missing is refused. The tests are in `test/agent/resend_overlap_test.go`.

That version gave a false `EIO` once, under the race detector on a busy machine. Reading found a cause, which a unit test confirms, although that run was not reproduced: the next agent derives an entry's later modifications from the slots,
but B's slot was freed when the guest reused its tag. A new write of A then matched the first A, and found B's data unexplained. An answered entry now keeps its slot until those that it has overwritten are gone.

A model tester then found a loss. A guest writes A, B and A, another host writes B, and the guest resends the second A. It matched the first A, whose later modifications include B, and so replaced the other host's write.
The newest equal entry now matches (`TestResentWriteIsNotTakenForAnEarlierEqualOne`). The slot also records that its entry was answered, because the next agent took a kept one for a possible original.

## Why the identical write stays open

The case is A, B by the guest, B by another host, and A again. If that A is resent it must not be written, and if it is new it must be. These were judged by reading:

| Option | Verdict |
|---|---|
| Compare only, and fail | A guest that writes A, B and A around a restart gets `EIO`, without any contention |
| Ask whether another host has had a write layout or a claim there since B | Layouts are wider than writes, so a neighbor's writes would fail the guest's lock |
| Hold B until `SIOCOUTQ` shows that the reply to A was read | It removes every overwrite before a reconnection, but not B after it, for the old socket is gone |

A complete fix needs the last, a poll of `SIOCOUTQ` after each reply so that few entries outlast a crash in doubt, and a record of the ranges that the client has held without a pause since B. Every other match would then fail with `EIO`,
and the list of overwrites could go. The tests would have to stop reading the replies of the writes that they resend. It is not in the fault model, because that design prevents it.
