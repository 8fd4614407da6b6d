# Calls that waited for a slot deadlocked the recalls of shared files

A model tester found it by reading `limitExcessCall`. Release 0.4.0 does not have it.

**Symptom.** Two hosts exchanged blocks of 700 shared images on one unit, with no fault. All writes waited 10 s, and both hosts were fenced for an unreturned layout.

**Cause.** Beyond 256 calls, `limitExcessCall` makes a call wait in the client for one of its unit's 32 slots. An inode answers a recall only when it has no call.
The leader breaks that cycle by refusing the recalled client's call, but has not received this one. So the 32 running calls of each host wait for files whose calls wait for a slot on the other host.

**Fix.** A recall ends that wait with a transient error, and a call that starts during a recall does not wait.

**Cost.** One channel for each file with such a call.

**Test.** `TestRecallEndsTheWaitOfAnExcessCall`, and the script `many_shared_files_deadlock_recalls`.
