# A revert beside silent witnesses left no leader (one case is open)

Reproduced by the model that fixed the servers. Three of four units paused while a reverted server was elected, and the servers then stopped until a restore.

**Cause.** Only those units had the mark of the lost entries. The new leader gave its own to the fourth, so no log had every mark.

**Fix.** Two quorums that intersect. A reply that lacks a server's confirmation gives its mark to more than half of the units, as far as they answer. A new leader
that lacks one swaps no unit before it has compared half of them. It still promotes secondaries and removes a server, either of which can end that wait.

**Test.** `TestMostUnitsWitnessAReply`, `TestNewLeaderSwapsNoUnitBeforeHalfOfThemAnswer`, and the script `reverted_server_and_silent_witnesses_leave_no_leader`.

**Cost.** While a server is down or slow, a reply swaps up to 10 of 16 units in parallel, instead of 3. If a server and most units are down at a failover, the
other units' files get no new layouts until one returns.

**Open.** The script's `--halves`: the old leader reaches only half of the units, and the reverted one only the other half. Requiring a strict majority for
every swap would close that, but with two units, the loss of one machine with a server and a unit would then stop every image.
[No rule](reverted-server-and-paused-unit-leave-no-leader.md) serves both cases.

The promises conflict here. Take two runs without a revert. In one, a server and the second half of the units have failed, and the old leader must serve the first half. In the other, that leader and the first half
have failed, and a new leader must serve the second half. `--halves` joins them: the reverted follower and the second half have no trace of the first run, so they act as in the second. Both logs then have saved writes,
and neither may be discarded. Two changes would make the script pass, and were rejected:

- Exactly half counts only with the unit of the lowest number. The loss of the one machine with a server and that half then stops every image, which takes one fault instead of five.
- A leader with exactly half waits for up to 30 s. A longer silence forks the logs as before, and each such failover takes that long.
