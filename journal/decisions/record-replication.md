# Record replication for pairs

## The problem

The first mirror protocol, `fencefs-mirror/2`, knows what a secondary lacks only while the same primary process runs. After any promotion or restart it compares all data:
14-32 hours with one copy for 10 TiB, at every upgrade. Its stream also blocks the primary's writes once 8 MiB are queued, even for a secondary that is not in sync.

Commit d32b209 had solved the first with numbered records, and was withdrawn for failures that turned out to be a [livelock in the leader](../bugs/unit/unreconciled-primary-never-gets-next-epoch.md) and a fault injector.
This is its port, as `fencefs-mirror/3`. It was behind the setting `mirror_records` until a model tester had checked it, and is now the protocol of every ring pair.

## What it gains

A guest writes 2 GiB, the primary is killed, the guest changes 4,096 random blocks, and the former primary restarts. Both runs use the ring, on one ext4 virtual disk, alternately.
The machine's load average was 80-150 on 32 cores, so the bytes are reliable and the times are high.

| | `/2` | `/3` |
|---|---|---|
| Seconds from the restart until the pair is in sync | 8.9, 14.6, 9.7 | 0.29, 0.40, 0.59 |
| MiB read from both disks | 4,336, 4,352, 4,313 | 34, 16, 34 |
| MiB copied | 239, 241, 242 | 16 in each |

With a rebuilding secondary whose disk takes 200 ms per access, guests that offered 40 MiB/s got 1.5 under `/2`, and a quiet guest's longest sync took 12.9 s.
Under `/3` they got 39.6, and that sync took 0.11 s. That is one run each.

## The rule

Each block has the number of the record that last changed it. A *lineage* lists which process issued which numbers. Two replicas differ only in blocks that either has
numbered above their last common record. There is no commit point and no truncation: a secondary's divergent records are overwritten by copies.

`test/models/lineage` explores that with the real functions of `unit/lineage`, and has a scenario that fails without each of 16 rules. It takes about 8 million states.
One run with every kind of fault at once, on one block, took 17 million and found nothing more.

## Changes from d32b209

| | d32b209 | Now | Why |
|---|---|---|---|
| The lineage is in | The unit's state file, with a minimum head to expose an older store | The store's checkpoint | A store can be replaced apart from the state. Together, an old disk is just an earlier state, and needs no rule |
| Who forks | The mirror, at a promotion | The store, before it numbers a change | `/2`, injected power losses and test data all change a store. One place covers them all, and a fallback to `/2` need not erase the lineage |
| The protocol is selected | By release | Per stream, by ALPN, once the leader permits it at cluster version 7 | See below |
| A slow secondary that is not in sync | Blocks writes for 250 ms, and is then disconnected | Never blocks one | See below |
| Blocks that the stream has carried | Are skipped by their number | Are copied too | After damage to both tables, a number is only an upper bound. The model loses a write with that filter |
| A corrupt block on the primary | Invalidates the secondary's copy | The proofs, retries and `unproven-blocks` of `/2` | Release 0.3.0 had fixed those losses |
| Holes | In address order | First, before any new record | A full secondary needs the space of its stale data |
| More than 16 interrupted catch-ups | Merged all stale ranges, and so lost all progress | Merges two | Found by a new test |
| Three replicas; four connections | Yes | No | Not needed yet; never measured |

**Selection.** The plan was for the leader to choose per epoch, from the engines that both replicas report. But most epochs begin because the secondary is silent, and the replica
that returns may have another disk or engine. Since the store keeps its lineage under either protocol, a wrong choice cannot be unsafe, so nothing needs to be in Raft.

**Entering from `/2`.** Each replica has numbered its own records, so they share no lineage and everything would be copied. Whenever a `/2` stream synchronizes with a secondary that would accept records, both
store a *baseline* while changes are excluded. When the leader's permission arrives, the primary renews the baseline and ends the stream, which costs one change of epoch.
Wrong guess: that the baseline record must be above both heads for safety. The model found no divergence without that, only needless copies.

**Slow secondaries.** Three designs were considered, and only the last was built.

| Design | Verdict |
|---|---|
| Disconnect at a full backlog | Each hiccup repeats the handshake and the search for holes, and a secondary that is a little too slow copies nothing |
| Passes without new records, until few changes remain | A rebuild of 10 TiB would then read every block that changed in those hours again, at random |
| Send new records while they fit in 32 MiB; otherwise go on copying without them, and add a pass | Chosen. A pass that has lost the records ends after 10 s, so the next stays short |

A record that is not sent must not cancel a copy of its block. If the primary then loses that record in a crash, neither replica would have a high number for a block in which they differ.

The cost is that a secondary which is slower than the sustained writes never joins. Throttling the hosts for a last pass would end that, but the targets forbid it.
Under a closed loop that saturated one pair with 256 MiB of hot data, a killed secondary joined again after 2.3 s on tmpfs. On a disk it took 6.5 s, and 381 MiB of copies. That is one run each.

## Structure

`mirror` keeps roles, barriers, repairs and scrubs, behind which `protocol` has two implementations. `mirror/stream` has the frames and the outbox, and `mirror/records` the catch-up.
A record needs nothing but its own message, so receiving, decrypting and applying can become stages. [Later](pair-cpu.md) they did.

## Tests

- `TestPairMatchesItsModel` runs under both protocols, and with a random setting at each start: 96 seeds passed with records.
- `TestReplicasAreEqualAfterEachCatchUpDespitePowerLosses` uses simulated disks that lose a suffix of the log. The unit's own injector cannot: it undoes changes by new writes, which fork.
- Ten rules were removed from the real code one at a time. The tests noticed eight. A ninth got a test, and the tenth, in `Fork`, is covered by the model, which calls that function.
- 12 random fault runs of `bench` with 40 s each, and 150 seeds of `test/cluster`, had no violation or stall.
- An independent checker ran 240 unit faults in 9 minutes on ext4 and XFS over block devices that lose power, with old, full and slow disks. It found no violation, hang or stall.

## What a model tester found

| Finding | Cause | Fix |
|---|---|---|
| Two damaged tables and one damaged block gave `EIO` for 256 blocks | The digest showed that a block was wrong, but not which | [A parity in the directory](../bugs/unit/ring-damaged-block-under-damaged-tables.md) |
| A catch-up was retried without end | An unreadable table failed the listing, the search for holes and the repair, on either replica | Such entries count as lost. The primary gives a page up after 5 s, for at most 64 MiB, and copies its blocks once they are readable |
| A starved pair lost its stream | The guess had been the 15 s timeout. The log shows that the secondary closed first, which only its 1.2 s of silence does | Nothing waits for a secondary's socket, so it now ends a silent stream only for a new one. The primary counts unread bytes in the kernel as an answer. A closed stream logs which timeout closed it |
| A repair made writes wait for a secondary that was not in sync | It fetched the block again under its range lock | The checksum is the whole proof, and is compared under the lock |
| A pass could miss a range that was added during its stream | It kept the bounds of the stream's start | It reads them after it has attached |
| `bench` left flipped bits on a secondary (seed 8002) | Its scrub reported success while the pair had no stream, for lack of a leader | That is an error, and is retried |

The starvation was not reproduced: 12 pairs under the race detector on a third of a core were too slow for the test, but kept their streams. A primary still ends a stream whose secondary really sends nothing for 1.2 s.

New tests cover an abandoned pass, a listing of 1 TiB with over 65,536 ranges on each replica, a peer of 0.3.0 in both roles, and a real rise to version 7.
Of 72 random fault runs of `bench`, 30 s each, none had a violation, and 69 ended with equal digests. One was seed 8002. The other two made no progress for 90 s while every process on the machine
stalled, most likely for lack of memory; their seeds passed afterwards.

These figures are from one machine of 32 cores at a load of 90-230, with both replicas on it, so only their order of magnitude holds.

| | Result |
|---|---|
| Units' CPU in µs per 4 KiB write, at 40,000/s on tmpfs, alternately | `/2`: 26.3, 27.4, 28.4. `/3`: 25.1, 26.3, 28.3 |
| The same for 512 bytes | `/2`: 26.3, 28.2, 30.0. `/3`: 24.9, 29.3, 31.4 |
| Idle rebuild of 1 GiB on ext4, MB/s, by `resync_rate` | 256 MiB: 268. 640 MiB: 620, 657. Unlimited, on tmpfs: 675, 758 |
| Rebuild under a closed loop of 4 KiB writes, on tmpfs: MB/s, and guests' rate against the 3 s before | 256 MiB: 262, 64%. 640 MiB: 561, 106%. Unlimited: 463, 141% |
| The same on ext4 | 256 MiB: 165, 105%. 512 MiB: 324, 58%; 259, 156%; 264, 108%. 640 MiB: 404, 67%; 425, and the load had probably ended |
| A restart of each of 32 replicas in turn, on ext4, under 4,000 requests/s | 52 s, no error, longest sync 364 ms |

The default of `resync_rate` rose to 512 MiB, the lowest round value above 500 MB/s. Other work on the machine hides what a rebuild costs the guests.
Four of those six runs on ext4 had a sync of 1.3-9.1 s. Their load saturated the disk, and whether the rebuild had a part is unknown.

## Left open

- A catch-up no longer reads unchanged blocks, so it no longer repairs them by accident. `bench` therefore scrubs after flipped bits. A replica that has shown corruption should get an early scrub.
- A primary that is reverted with its memory, and then issues more records than its secondary has, is not detected. `/2` has the same gap. Only a hash of the records would close it.
- The primary keeps its unreadable blocks only in memory. If it alone restarts before they are readable, the secondary gets them at the next scrub.
