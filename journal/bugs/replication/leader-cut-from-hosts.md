# A leader that hosts or units could not reach stalled guests

A model tester of the project's records found it. First writes hung for as long as the cut lasted, with a healthy `status`, although a follower reached every node.

**Cause.** Raft sees only the links between servers, and hosts and units had no other path to the leader.

**Fix.** Ported from 4f7b2f8: a follower carries the TCP stream once the direct dial is 250 ms late. The ends authenticate each other as before, so to a fence or a
promotion the relay is only a slow network. Moving the leadership was rejected there: with two cuts, no server may reach everyone.

Left out are that commit's warnings in `status`, and its timeout of 1.2 s for a replica's poll, under which a slow replica would never be heard. So a cut from
the units is noticed only after 5 s.

**Tests.** `TestGuestsContinueThroughAPartialPartition` and `TestHostTunnelsOnlyTLSToTheLeader`.

**Random faults.** The withdrawn tree stalled for 90 s in 4 of 22 runs. With this port, 22 of 22 passed: seeds 1-22 of `fencefs bench --workload random-faults
--random-faults 1`, for 40 s at the shape of `test/faults`, over all interfaces, with host fences and replica changes, on an overloaded machine of 32 cores.
Each run had closed its images within 8.3 s of its last fault. The faults overlap throughout, so the longest sync of a run took 11 to 44 s; four of the
worst seeds (37 to 44 s) gave 29 to 42 s without the port. The cause of the earlier stalls is still unknown.

**Cost.** A tunnel request on the NFS port, which an older server refuses. A relayed connection is closed once, 10 s after the repair. If the secondary's relay
is ready before the primary's, the in-sync secondary can be promoted needlessly. Linux mounts of the leader's own address and commands are not relayed.
