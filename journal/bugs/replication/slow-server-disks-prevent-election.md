# Servers with very slow disks elected no leader

Found by a model tester. Release 0.4.0 has it too.

**How it showed.** Every server took 4 s per sync, and the leader was killed. There was no leader after 240 s. At 1.5 s per sync, the leader handed over without another fault, and each election took 11 s.

**Cause.** An election needs two syncs in a row: the candidate's term, and a vote. `maxElectionBackoff` limits the candidate's wait to under 7 s, after which it campaigns again.

**Fix.** A server's wait pauses while its own term or vote is being synced, and grows by that time for the other server's sync, up to 20 s.

**Cost.** The retry after a split vote comes two syncs later.

**What stays open.** A leader still hands over to a server whose disk is as slow as its own.

**Test.** `TestServersWithSlowDisksElectALeader`, and the script `slow_server_disks_prevent_election`.
