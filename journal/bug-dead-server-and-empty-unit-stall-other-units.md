# While a server is down, dead units without data stall the others (one case is open)

A model tester of the recent fixes found it. All data was on a third-party unit, and the machine with a follower and the only own unit failed. First writes hung.
So they did when the leader failed while two of three units were drained and stopped. Release 0.3.0~pre3 continues in both cases.

**Cause.** [A reply needs one mark](bug-reverted-server-undoes-rename.md), and [a new leader those of half of the units](bug-reverted-server-and-silent-witnesses-leave-no-leader.md).

**Fix for drained units.** From cluster version 6, a reply needs the mark of a unit that is not drained, and a new leader may start once it has compared all such units.
Those two sets always intersect, and the earlier quorums stay as they are. Merely not counting drained units was rejected: with three other units, a reply that
one of them and two drained ones have witnessed would be lost to a leader that hears the other two.

A reverted log may have another set of such units. A drained unit gets no file, so the set gains a member only by `unit add` or a cancelled drain. It becomes empty only by a drain or a removal,
because the leader uses the rule only beside a unit that has files and is not draining. These commands first need every server or a mark in the earlier set, and then give their own mark to each
of its units that answers. What remains is a revert past such a command during which that whole set fails. An addition to a cluster without drained units has the same gap.

**Test.** `TestNewLeaderNeedsNoDrainedUnit`, `TestDrainedUnitsAloneWitnessNoReply`, `TestCancelledDrainIsWitnessedByAnEarlierWitness`, and the script's `--own-units`.
`reverted_server_undoes_rename --no-witness --drained` checks that a revert undoes nothing.

**Cost.** While a server and all units with files are down, running drained units no longer confirm a change. `server remove` ends that wait.

**Open.** The first case, with the data on a third-party unit. `status` and `image info` name the wait and `server remove`, which ends it (`TestStatusNamesTheWaitForWitnesses`).
The script without a flag is an expected failure. Two changes were worked through, and not built:

- A reply without any mark is the earlier bug, in which a saved write read as zeros.
- Let the third-party unit take the mark while the own one is down. A reverted leader that hears the own unit swaps it before it can log in to the other, so no log has every mark, and the servers stop.
  To prevent that, every new leader must wait for the third-party unit while a server is down. The same stall then hits the files of the own unit.

Removing an empty own unit makes the third-party units the witnesses.
