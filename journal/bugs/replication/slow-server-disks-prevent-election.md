# Servers with very slow disks elect no leader (open)

Found by a model tester. Release 0.4.0 has it too.

**How it showed.** Every server took 4 s per sync, and the leader was killed. There was no leader after 240 s. At 1.5 s per sync, the leader handed over without another fault, and each election took 11 s.

**Cause.** An election needs two syncs in a row: the candidate's term, and a vote. `maxElectionBackoff` limits the candidate's wait to under 7 s, after which it campaigns again.

**Test.** `test/reproductions/testdata/slow_server_disks_prevent_election.py`.
