# Witnesses of a change of an in-sync set

## Problem

Safety rule 15 covered replies and the leader's writes, but not a pair's epoch. One revert could lose the entry with which a replica left the in-sync set,
and the next leader promoted that replica. `test/models/insync` finds that in 6 steps with the rules of cluster version 7.

The usual witnesses do not help. A swap needs a serving primary, and the unit in question has none. After a machine's failure, many units have none.

## Options

| Option | Why not |
|---|---|
| Wait for every server | A machine with a server and a primary could not fail |
| Require a majority of the serving units | Two storage machines with a third server lose every unit's service at once, so no unit could go first |
| Require both replicas after every election | The same failure of one machine would stop its pairs |
| Quorums of replicas alone | With half of them on each of two machines, the two halves do not intersect. One machine's failure would always wait |
| A register of epochs on the replicas, apart from the marks | It stops a stale promotion, but the servers could still abandon the only log with that epoch, since they choose by marks |
| A lease: trust a majority for some seconds after the leader's silence | It depends on clocks, and delays each failover by the lease |
| Marks on half of the replicas, read from more than half, from the peer, or replaced by unbroken connections | Chosen |

The connections settle the tie. The design already assumes that a revert breaks every connection that has carried data since the snapshot. Each server asks the others for their
committed entries five times a second, with a nonce that changes at each accepted connection. A report thus dates from after all earlier connections. A heartbeat would not do: it can
wait in the socket of a paused server, and arrive after the reverted server's new connection.

## What each rule is for

The model fails without any one of them.

| Rule | Without it |
|---|---|
| The remaining replica has the mark | It answers as a peer with an old mark, or the servers abandon the log with its epoch |
| Half of the replicas have it | More than half can answer without it |
| A second entry tells a majority that the epoch is committed | The reverted server elects a leader that truncates the last copy, and all servers then agree |
| The evidence is checked after the commit | A leader that is reverted to between its check and its proposal skips it. The check before the proposal only keeps both replicas eligible during a wait |
| A pairing is announced, and marked on the primary | A log with the primary alone needs no evidence, although that primary has been replaced |
| A server that has lost its disk counts as silent until the log is verified | It copies the outdated log, and all servers then agree |
| The witness set changes by joint consensus | Half of one set and over half of another need not intersect ([bug](../bugs/replication/revert-loses-removal-of-replica.md)) |
| A verification stores the mark of a new entry on more than half of the replicas | A former leader that has its evidence already can still mark half of them. Our first design only read the marks, and the model broke it in 10 steps |

Requiring evidence for every epoch would have avoided the announcement, but a lone primary could then not restart beside a dead peer and a dead server.

Four of five servers share two with every majority, and only one of those can be reverted. So they need neither marks nor connections. The model has three servers, so only the virtual-time cluster tests that.

A server's reboot does not count as a lost disk: after a power loss, no pair could then fail over with half of the replicas. An old disk that nothing shows to be old is a second revert.
`server remove` cannot wait for evidence, because it ends other waits. Without evidence it marks the in-sync sets as unverified, as a trusted disk does.

## Cost

- With all servers up, a failover waits for the slowest server's append, for at most 5 ms before it asks the replicas.
- With a server down: those 5 ms, one more commit, and one state write on half of the replicas.
- Neither shows beside the noise. One pair in memory, on 32 cores at a load of 140, seven SIGKILLs of the primary each, timed to the next saved write:
  a median of 52 ms before and 39 ms after with all servers up, and 58 ms before and 50 ms after with a follower down.
- A pair cannot fail over while one of three servers is down and more than half of all replicas are, or exactly half are and another server has restarted or reconnected since they were last up.
  The first is the price of the second row of the evidence: if two servers and a minority of the replicas could continue, the third server, one reverted and the majority of the replicas could never do so after a restart.
- Each server sends each other one ten small messages a second.

## What remains

- The survivors cannot see a revert whose connections were idle. No design can, as the next section shows.
- Before cluster version 8 the old rule applies, since older replicas and servers lack both requests.

## Why a revert beside a frozen server cannot be survived

Machine 1 has server A and replica a, and machine 2 has server B and replica b. Server C is apart. The pair is in sync at time t, and a design must fail over when either machine fails.

1. In the first run, machine 1 fails at t. B, C and b must continue without it.
2. In the second, machine 2 is frozen at t, or its clock is set back later, and it hears nothing. A, C and a cannot tell that from its failure, so a saves a write alone. Machine 1 then fails, C is reverted to t, and machine 2 resumes.

B, C and b have the same memory, disks, clocks and connections in both runs, and receive the same messages. So they continue in the second too, without that write.
Only a witness outside those three, a trusted clock, or a fixed machine that must never fail avoids this. `TestRevertThatBreaksNoConnectionPromotesAStaleReplica` finds that run in the model.
A cut of under 2 s differs only by what B's clock shows. A bound on that gap would have to be below the 40 ms of a failover, so every pause would end the evidence.
A second reader has checked the two runs. The last argument is one of cost, not a proof, but the frozen server alone keeps the known issue.
