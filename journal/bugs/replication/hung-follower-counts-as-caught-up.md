# A follower with a hung disk counted as caught up

A model tester of the core found it. `status` was healthy, `server remove` of the only working follower was accepted, and then nothing committed.

**Cause.** A follower answers heartbeats without its disk, and a lag of up to 4,096 entries counted as caught up however old it was.

**Fix.** A member is not caught up once it has lacked, for 5 s, an entry that the leader or a quorum has stored. Health, removals, promotions of learners and
the choice of a successor all use that verdict.

**Test.** `TestFollowerWithStalledDiskIsNotCaughtUp`.

**Cost.** None measured. A hang shows only 5 s after the first entry that the disk fails to store, so a removal [probes the disks itself](server-removal-beside-hung-disk-stops-cluster.md).
