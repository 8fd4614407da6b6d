# An overloaded leader was replaced, again and again

`fencefs bench` found it with `curlew-times-ten` at 200,000 writes/s. After one failover, elections repeated for minutes.

**Cause.** Go's scheduler runs a goroutine that a timer wakes at once, but one that the network wakes only after its global queue, which held 10,000-24,000 goroutines.
So a server counted ticks on time, while the messages that would have reset its timeouts waited. A leader then stepped down for lack of a quorum, or sent its heartbeats over 800 ms late.
Each election made every host and unit connect again, which kept the queue long.

**Fix.** A tick passes through the global queue too, so a timeout needs 32 or 48 passes without a message. The clock of the leases does the same.
A goroutine that only a timer wakes repeats the last heartbeat on each connection that has carried none for 200 ms.
Three convoys on locks, and the polling of thousands of waiting replies, had lengthened the queue, and are gone too.

**Tests.** `TestLeaderIsReplacedOnlyIfItsCoreStops` and `TestTickWaitsForRunnableGoroutines`. [ten-times](../../decisions/ten-times.md) has the runs at full size.

**Cost.** A leader whose process runs, but whose Raft goroutine is stuck, is replaced after about 4 s instead of 1 s. A crash, a pause and a partition are noticed as before.
