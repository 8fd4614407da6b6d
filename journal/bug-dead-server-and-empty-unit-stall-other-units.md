# While a server is down, dead units without data stall the others (open)

A model tester of the recent fixes found it. All data was on a third-party unit, and the machine with a follower and the only own unit failed. First writes hung.
So they did when the leader failed while two of three units were drained and stopped. Release 0.3.0~pre3 continues in both cases.

**Cause.** [A reply needs one mark](bug-reverted-server-undoes-rename.md), and [a new leader those of half of the units](bug-reverted-server-and-silent-witnesses-leave-no-leader.md).

**Not fixed.** Both rules stay, because without them a revert loses confirmed changes. `image info` now names the wait and `server remove`, which ends it.
Two changes were considered, and not built:

- Not counting empty or drained units leaves the first cluster without any witness, which is the earlier bug.
- Marks on third-party units beside own ones need a new order for the start of a term: only a leader can read them, and it swaps the own units first.

**Test.** The script `dead_server_and_empty_unit_stall_other_units`, as an expected failure. `TestReplyWaitsForOneMarkWhileAServerIsDown` checks the message.
