# Write burst from many hosts causes replay storm (open)

A model tester found it in 0.4.0.

**Trigger.** About 100 hosts write to one pair at once, far faster than its disk.

**Symptom.** The burst takes over four times as long as the disk needs. Hosts can replay their writes, and be fenced.

**Cause.** A session executes its commands on the goroutine that reads its socket, so a write that waits for the store also delays the answers to pings. 0.4.0 had 8-77 fences. One run of the present code had none, but saved 1 of 96 bursts in 120 s, where the disk needs 30 s; the script counts only fences.

**Test.** The script `write_burst_from_many_hosts_causes_replay_storm`.
