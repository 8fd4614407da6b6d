# Fault tests that avoided bugs

A model tester of the project's records listed five changes that had made a fault test pass by avoiding a bug, or by accepting too much. The tests are strict again.

| Change | What it hid | Now |
|---|---|---|
| 9e2090a kept units free of faults during `revert_follower` | A revert and a paused unit left no leader | Unit faults overlap it. The limit of 90 s for healing stays |
| 9a81f33 idled the guest before its pause | A paused guest could not migrate | The guest runs until the pause |
| 991c8f7 set the queue depth to 1 | A destination's wait for the handoff timeout | A second test has the preset's queue depth. It cannot require a refusal: a destination waits 10 s in each attempt, and in two runs all outlasted the fault and migrated. That wait remains |
| The bit-flip injector stopped the replica in order, and emptied it if it refused to start | A corrupt record header prevented the start | It kills the replica. A refusal to start fails the run |
| 3c200df and 84f797b accepted any refusal in a workload with faults | Nothing that is known | A fault of the hosts involved, or for a destination of a unit, must have ended at most 10 s before the open |

The same rule now decides whether a tool may get write access beside an owner. Before, any fault in the workload excused that.
A fault of any unit counts for a destination, since the schedule does not follow an image's extents through relocations. A fault of a server counts for nothing.

The property tests drew a new seed for every run, so a rare mistake in a test's model could fail CI by chance. They now start from seed 1; `-rapid.seed=0` draws one.
