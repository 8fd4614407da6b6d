# The report of an abandoned log blocked every failover

**Found by** repeated runs of `TestRevertedServerHealsBesideAnEmptyPrimary` with random pauses of each daemon. It then failed 9 of 9 runs without them. No release has the bug.

**Symptom.** After a revert, two servers adopted the log of the third. Half of the replicas had empty disks, and no secondary was promoted in 90 s, although all servers were up.

**Cause.** A server keeps each peer's first report of its committed entries until its own log has them. Both peers had answered just before they abandoned their logs,
so no log would ever have those entries. Since [a server counts only once it has reported](revert-and-empty-disk-promote-stale-replica.md), both counted as silent until the next connection.

**Fix.** A later report that the log contains supersedes the first. That admits nothing new: the first query could have come as late.

**Test.** `TestReportOfAnAbandonedLogIsSuperseded`.

**Cost.** None.
