# A new leader ignored the marks of drained units, and the servers stopped

A model tester of the server fixes found it in 6851d38, before any release had that commit. A follower and the only undrained unit were down when a rename was logged.
After a revert of the other follower, a leader was elected while the two drained units were down. Once they returned, no log had every mark, and `recover` prescribed a restore.

**Cause.** The [fix of a stall](../unit/dead-server-and-empty-unit-stall-other-units.md) let a leader swap after it had compared only the undrained units. Its proof covered the marks of replies.
The rename had no reply, but the drained units had taken its mark.

**Fix.** That rule is undone: a new leader again compares half of all units, drained or not. Giving drained units a mark only after an undrained one has it was considered, and not built.
It leaves the rule's other fault, a revert past a `unit add`, `drain` or `remove`, and a swap that is in flight when its unit becomes drained still arrives.

**Test.** `TestNewLeaderCountsDrainedUnitsAsWitnesses`, and the scripts `drained_witnesses_fork_log_after_revert` and `reverted_server_undoes_rename --no-witness --drained`.
The second also needs [a synced commit index](crashed-leader-truncates-marked-entry.md). The three Go tests of the undone rule are deleted with it.

**Cost.** The stall is open again: while a server is down, a new leader waits if over half of the units are stopped, even if they are drained.
