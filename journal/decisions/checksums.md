# Keyed hashes instead of CRCs

**Problem.** Recovery, repairs and the in-place engine took an equal CRC-32C for equal data. A CRC is linear: all versions of a block that contains its own CRC have one CRC, and ext4's
superblock and extent blocks are such blocks. A model tester lost saved data in five ways. No fault test had seen that, because all test data was pseudorandom.

## The function

| Option | ns per cached 4 KiB | Verdict |
|---|--:|---|
| CRC-32C, seeded or with the address | 198-221 | The seed cancels out |
| XXH3 with a fixed seed | 81-92 | A guest can search for any 32-bit value |
| **XXH3 with a secret seed** | 81-92 | Chosen |
| HighwayHash, keyed | 383 on a Xeon, where CRC-32C takes 173 | A MAC, at over twice the cost |
| SHA-256 | 2,910 there | As much as the rest of a write |

The first three are from `go test ./internal/datahash -bench Block -count 3`, on a busy AMD EPYC. XXH3 is no MAC, but a guest sees no hash, and so cannot test a guess.
The fields keep their 32 bits. Any wrong block now passes with a chance of 2^-32, or 2^-31 in an upgraded store; a CRC detected every small error.

## The key

| Option | Verdict |
|---|---|
| One for the cluster, from the leader | A store is opened before any leader calls, a standalone unit has none, and the secret can be replaced |
| Derived from the CA certificate | That is not a secret |
| One for each store, always translated | The secondary hashes each block, and two replicas that cannot read a block cannot compare their checksums |
| **Drawn at the first write or stream; a secondary without one takes the primary's** | Chosen. Nearly every pair has one key, and needs no cluster version |

A peer of an earlier release counts as having "no key", for which the checksum is the CRC. So one translation serves mixed releases and different keys. It costs the primary a second checksum for each block,
and the secondary of an old primary two. The key is stored three times, because its loss is that of all data.

## Older blocks

An entry does not say which function it has, so an upgraded store tries both: reading an older block costs both. Rewriting them all was rejected: it writes the whole unit once more, and does not help during the upgrade,
which is when replicas are out of sync. Refusing every CRC as proof was rejected too: the comparison after a replica's upgrade would lose each corrupt block that it finds.

A CRC therefore counts together with the peer's history. An entry with a CRC has not changed since the store got its key, so a peer that has been in sync since then has had that version.
The replica records the flush counter of that moment, and forgets it when it sees a peer with a lower one, or one of another history. That alone lost intact copies after a crash, so the log engine also searches its records for a later change.

What remains, for blocks that an earlier release wrote:

- After a crash, the replicas can differ in an *unflushed* write of that block with the same CRC. If the block is corrupt before the resynchronization reaches it, the repair takes the peer's side. No saved write is lost.
- A block with more than one flipped bit is not repaired from a peer that is behind for an unknown time, such as an old disk whose last flush has left the log. The peer saves its copy in `unproven-blocks`.
  No rule can repair it in general. Take two runs, in one of which the block got a second version with the same CRC after the peer left. In both the cleaner then moves it, the records leave the log, and the sectors in which the versions differ are zeroed.
  Both disks are then equal in the two runs, and the copy is current in only one. The data cannot show that a block has a CRC trailer either: ext4 seeds it for each inode, and every block fits some seed.
  A second reader has [checked](#a-second-reading-of-the-older-blocks) that. A block that the cleaner has not moved is [dated by the header of its write](../bugs/unit/upgrade-with-absent-secondary-erases-intact-copy.md).
- While the primary runs 0.4.0, a secondary that cannot read its copy keeps it if the CRCs are equal.
- The start that upgrades a crashed store judges the last frames of the earlier release by their CRC.
- If a ring loses both copies of a page whose entries have both functions, the rebuild must find each block's function. The parity solves 32 of those bits, and a search 12 more. Beyond that it needs a hint: the sweep notes each overwritten block in `keyed-blocks`, and a mirror's stored checksums serve too.
  Rehashing a region at its first overwrite was rejected, because each random write after the upgrade would read 1 MiB.

## A second reading of the older blocks

**The proof holds.** It leaves out that the two runs also need equal sequence numbers and flush counters, which the first gets from a write to another block that is discarded later.
No other node can tell the runs apart: hosts keep no saved write, the servers see no overwrite, and a killed primary of 0.4.0 stores no record of its changes.
So any rule that repairs the first run reverts a saved write in the second, as 0.4.0 does.

**The partial fix was first judged too large, and then built.** The peer left under 0.4.0, whose state has no counter of its last complete flush, and an interrupted resynchronization raises its store's counter.
The flag `is_resynchronizing` excludes that, but a returning secondary sets it before its hello. So the process remembers the flag of its start, and the primary's gaps exclude a counter of another history.
Dating a moved block by its relocation was rejected: that record is in another segment, so a later version with the same CRC can have reused the slot unnoticed.

**A larger distance than one bit was rejected.** Two bits would pass the script, with a risk of about 10^-8 for a block whose versions a guest has chosen. But any larger damage would remain, and so would the known issue.

**The rule for one bit was wrong for the ring.** It assumes that damage is independent of the previous version, and the ring [writes over that](../bugs/unit/lost-sector-passes-as-flipped-bit.md).

## Other uses

The agent's resend table has a key for each file, and a client one for each process. The key must outlast the agent, so it is in the file; SHA-256 would need none, but a slot has only 32 bits for it.
An entry from 0.4.0 matches by its CRC, which only makes a request compare instead of write. If that agent crashed with two overlapping writes of equal CRC in flight, one of them unsent, each can get the other's entry.

## Tests

Each sector of `bench`, of the virtual-time cluster and of the ring's tests now ends with its own CRC-32C, so all their blocks have one CRC.
That slows the generator: `BenchmarkRecordWrite` of `internal/history` went from 333-454 ns to 616-693 ns for 4 KiB, on a busy machine.
