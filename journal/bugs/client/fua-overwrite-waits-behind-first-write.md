# An overwrite with FUA waited behind a first write

A model tester of the core saw it once, during a server outage.

**Cause.** The agent sent FUA as a write and a sync, and a sync follows every earlier mutation, also one that waits for an allocation.

**Fix.** That sync is partial: of the mutations that have not completed, it follows only those in its range. It still saves every completed one.

**Test.** `TestBlockedRequests/PartialSyncPassesAFirstWrite`.

**Cost.** None.

**What remains.** It waits for the commit of a first write that completed just before the outage. Passing that would complete syncs out of the log's
order. Two such writes of one block would then both stay in the log, and a host that dies between their replays would revert the second, which was saved.
The script `uncommitted_write_stalls_fua_without_servers` shows it, as an expected failure.
