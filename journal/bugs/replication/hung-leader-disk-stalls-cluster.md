# A leader with a hung disk was never replaced

Model testers of the servers and of the request history found it. While the leader's file system was frozen, no command completed, beside two healthy servers.

**Cause.** Heartbeats need no disk, but a leader applies only the entries that its own disk has stored.

**Fix.** A leader whose disk has lacked a committed entry for 2 s transfers the leadership, also if it has not yet applied an entry of its term. A timeout on
the write alone was rejected: it also fires when all disks are slow, or when no other quorum exists, and then an election only adds to the stall.

**Tests.** `TestLeaderWithStalledDiskHandsOver`, `TestLeaderWhoseDiskStallsAtItsElectionHandsOver` and `TestLeaderWithStalledDiskStaysWithoutAnotherQuorum`.

**Cost.** One sync of over 2 s on the leader alone causes a change of leader.
