# Reverted servers

## Problem

A follower was reverted to a snapshot that included its runtime directory, while the other follower was behind and the leader was down.
The two elected a leader without 16 committed allocations, which granted the extents again. One image read another's data, and `check` was clean.
Raft cannot see this: the reverted server's proof matches its disk, and two different entries get the same term and index.

An exhaustive model chose the rule, which docs/replication.md describes. This entry is about what the model left out: Raft's messages,
compaction, time, and entries in progress.

## Around the library

Each Raft message carries a stamp, and the Core drops one that would join two logs. The library sees only lost messages.

| Question | Choice | Rejected |
|---|---|---|
| Where does the chain start in an upgraded cluster? | At a special entry, which a leader proposes at cluster version 2 | At each server's snapshot: they differ. At the command that raises the version: uncommitted entries need hashes before they are applied |
| How is a confirmation obtained? | Every response echoes the leader's round and describes the follower's log | A round of its own, which adds a round trip to each allocation |
| Who compares logs in a vote? | The candidate, from the stamp of the response | The voter, which would need the candidate's hash at its own last index |
| How is a log replaced? | Raft restarts on an empty log in memory, under a vote floor, and takes a snapshot. The disk changes only then | Emptying the disk: if the source died next, no log would be left. Two empty servers also refuse to form a quorum with one intact one |
| Which hashes survive compaction? | Those inside a window per unit, which the leader logs before it swaps | All since the oldest mark: 16 bytes per entry without bound while a unit is down. Checkpoints: a fork between one and the mark goes unnoticed |

## What the tests found

`TestRandomReverts` gets a copy of a running Core by running the same seed twice. Its first 4,000 seeds found three faults of the first version.

1. **A stale reply that every server confirms** (4 seeds). The snapshot caught the leader with an entry appended but not applied. That entry was
   then committed and answered. The reverted leader served a read from the state before it, and no follower was ahead. The model reverts only to
   committed prefixes, so it has no such trace. Followers hold no evidence either: to them the acknowledgements are just late. Making each read wait
   for the proposals in progress would add a round trip under load. A revert breaks the hosts' connections, so only the requests after a new connection wait.
2. **No election** (1 seed). Two rebooted servers took the reverted server's log as their vote floor, and it could not count their votes.
   It now reports no log to a server whose vote it has refused.
3. **A follower that never caught up** (1 seed). It had another entry at the index that the leader had matched. A heartbeat's hash now starts its recovery.

## Writes without a log entry

The model leaves out mediated I/O. An overwrite by a fencefs client has no entry, so a leader that is reverted to a time when it held one
logs in again, gets every server's confirmation, and writes old data over newer. Only the next entry, about a second later, ended that window.
These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| An entry after every overwrite | Safe and simple, but a log sync for each call on a path with a throughput target |
| Never repeat a write after a lost session | The request may have been unread, or queued, at the snapshot, and then it is a first attempt |
| The unit counts the leader's writes | The count agrees if the write had been sent before the snapshot. Third-party units cannot count |
| Followers refuse a round that goes backwards | The reverted leader's round catches up while it is disconnected |
| Ping the client after a unit session opens | Chosen: one round trip per connection and session |

The ping rests on the assumption that the model already makes for sessions: a connection that has carried data since the snapshot does not survive the
revert. It has no timeout of its own. Its answer can be queued behind requests that wait for memory, so only the writes give up, which lets it through.

## Two later faults of adoption

- **A snapshot file was named by its index alone.** The other log's file replaced it on arrival, before the core had accepted it. Deferring the rename until the
  log store's write would leave a window on the other side, so the name now includes the chain hash, and the log store's record selects the file.
- **A lowered vote floor outlived its proof** (1 simulated seed of 50,000). The only server with every mark had taken the reverted log as its floor, lowered it
  when the others abandoned that log, and crashed before it recorded the proof. It then took its disk for an old one, and waited forever beside two empty logs.
  A proof is raised after the disk, and so must be lowered before it. Trusting any disk with a later term than the proof was rejected: a disk that was replaced earlier can have one.

## Departures from the model

- **The marks are read before a term's first swap.** Otherwise a leader that lacks one unit's mark gives its own to the other units, and then no log
  has them all. The model permits that state; an operator would have to restore.
- **A unit out of service needs no first swap while every server confirms.** Otherwise, after one failover, the images of a dead unit could not be
  closed or deleted, and no backup could be made. The unit gets no grant and no I/O before its mark is compared. The model has not checked this.
- **A swap does not close other sessions itself.** The takeover preempts older terms, and a login reinstates the session of the same term.
- **A leader resigns when a follower has an entry of its term that it lacks.** That follower can then win the election, with no log replaced.

The 5 ms before a swap is a guess, not a measurement.

## Marks of both logs

Three of 24 random fault runs ended with no leader for good. A leader without one unit's mark had swapped another unit while the first was silent.
In two of them it had learned of the conflict a few milliseconds before it won the election. A server now suspends its part in elections when it learns of one.

| Question | Choice | Rejected |
|---|---|---|
| What stops? | Campaigns, and votes for servers outside the conflict | Only the campaigns: the server then elects its partner, which has the same log and may know nothing |
| For how long? | Until the marks decide, or for a minute | Without a limit: a pair whose primary is gone is silent until a leader promotes the secondary |
| Is a missing mark kept across a restart? | No. The next election usually reveals the conflict again | Storing it needs a new format, because a reboot erases the proof file |

In the third run, the old leader was down and the unit was silent at the first election. No server can tell that from an ordinary failover, so it is a documented limit.
`revert_follower` therefore excludes faults of units until the servers have healed. Random runs lose that combination; `TestRevertedServerHealsBesideAnEmptyPrimary`
and `TestNoLeaderIsElectedWhileAConflictIsUndecided` keep two cases of it.
