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

## Departures from the model

- **The marks are read before a term's first swap.** Otherwise a leader that lacks one unit's mark gives its own to the other units, and then no log
  has them all. The model permits that state; an operator would have to restore.
- **A unit out of service needs no first swap while every server confirms.** Otherwise, after one failover, the images of a dead unit could not be
  closed or deleted, and no backup could be made. The unit gets no grant and no I/O before its mark is compared. The model has not checked this.
- **A swap does not close other sessions itself.** The takeover preempts older terms, and a login reinstates the session of the same term.
- **A leader resigns when a follower has an entry of its term that it lacks.** That follower can then win the election, with no log replaced.

The 5 ms before a swap is a guess, not a measurement.
