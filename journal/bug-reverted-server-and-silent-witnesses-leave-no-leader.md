# A revert beside silent witnesses leaves no leader (open)

Reproduced by the model that fixed the servers. [A related entry](bug-reverted-server-and-paused-unit-leave-no-leader.md) has its cause, and why it stays.

**Test.** The script `reverted_server_and_silent_witnesses_leave_no_leader`, which only has to run. It reproduced in 2 of 4 runs beside a busy simulation, and in none of 9 others; what decides that was not traced.
