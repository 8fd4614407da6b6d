# While a server is down, dead units without data stall the others (open)

A model tester of the recent fixes found it. All data was on a third-party unit, and the machine with a follower and the only own unit failed. First writes hung.
So they did when the leader failed while two of three units were drained and stopped. Release 0.3.0~pre3 continues in both cases.

**Cause.** [A reply needs one mark](../replication/reverted-server-undoes-rename.md), and [a new leader those of half of the units](../replication/reverted-server-and-silent-witnesses-leave-no-leader.md).

**A fix for drained units was built (6851d38) and undone.** A reply needed the mark of a unit that is not drained, and a new leader could start once it had compared all such units.
`unit add`, `drain` and `remove` first needed a mark in the earlier set. That ended the wait of the script's `--own-units`, but had two faults, each worse than the wait:

- Drained units still took the marks of unanswered requests, so [a revert stopped the servers until a restore](../replication/drained-witnesses-fork-log-after-revert.md).
- A reverted log may have another set of such units. A revert past one of those commands, during which the whole earlier set failed, undid the command.

Merely not counting drained units was rejected too: with three other units, a reply that one of them and two drained ones have witnessed would be lost to a leader that hears the other two.
Any such rule changes the quorums by a log entry, which a revert can remove. Remove a drained unit before stopping it.

**Test.** The script `dead_server_and_empty_unit_stall_other_units`, with and without `--own-units`, as expected failures. `status` and `image info` name the wait and `server remove`,
which ends it (`TestStatusNamesTheWaitForWitnesses`).

**With the data on a third-party unit,** two changes were worked through, and not built:

- A reply without any mark is the earlier bug, in which a saved write read as zeros.
- Let the third-party unit take the mark while the own one is down. A reverted leader that hears the own unit swaps it before it can log in to the other, so no log has every mark, and the servers stop.
  To prevent that, every new leader must wait for the third-party unit while a server is down. The same stall then hits the files of the own unit.

Removing an empty own unit makes the third-party units the witnesses.
