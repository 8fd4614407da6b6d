# Write burst from many hosts causes replay storm

A model tester found it in 0.4.0.

**Trigger.** About 100 hosts write to one pair at once, far faster than its disk.

**Symptom.** Hosts replay their writes, and in 0.4.0 were fenced 8-77 times. Once a slow login no longer cost the key, the storm went on without fences, and the script, which counted only those, passed.

**Cause.** A session executes its commands on the goroutine that reads its socket, so a write that waits for the store also delays the answers to pings. The next login waited for that write, and timed out too.

**Fix.** The target sends keepalives on a session, or in a login, that waits for the unit. At most 16 large batches are in the store, so a drain is short ([decision](../../decisions/overload.md)).

**Cost.** Large writes from 48 hosts are 3-5% slower. A unit wakes five more times a second. A host of 0.4.0 still gives a login only 1.2 s.

**Test.** `TestCommandAndLoginOutlastABusyDevice`, `TestPartitionOfABusyDeviceIsNoticedWithinTheSilenceTimeout`, `TestLargeWriteThatAwaitsAdmissionDelaysNoFenceOrLogin`,
and the script `write_burst_from_many_hosts_causes_replay_storm`, which now counts replays too.
