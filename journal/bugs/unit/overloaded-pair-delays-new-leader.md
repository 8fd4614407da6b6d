# An overloaded pair delays a new leader's first write (open)

Found by a model tester.

**Symptom.** 28 hosts overloaded a pair whose disks wrote 20 MB/s, and the leader was killed. A first write on that pair waited 28-42 s, against 5 s without the kill.

**Cause.** No request timed out or was repeated. The leader's goroutines, sampled every 3 s in a run of 30 s, show a chain of steps, each of which waits behind the hosts' queued writes.

| Seconds | The leader waits for |
|---|---|
| 3 | The registration of its fence session |
| 6 | The preempt of its predecessor |
| 10 | The registration of its data session |
| 13-16 | The first swap of the mark |
| 19, 23 | The archive's flush, and the read of its label |
| 26 | The append to the archive, and the swap for the reply |
| 29 | The archive again |

**Not fixed.** Safety rules 5, 15 and 16 need each step. The registration of the data session could overlap the swap, which saves one step of nine. The rest needs a unit that serves the leader before the hosts' queued writes.

**Test.** None in this repository: it is `write_burst_from_many_hosts_causes_replay_storm` with a kill of the leader.
