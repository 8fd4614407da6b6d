# A revert and one paused unit left the servers without a leader

Found by a model tester of the open leads.

## Symptom

A reverted follower was elected while the leader was down and one unit paused for a second. Afterwards no server could lead, until a restore.

## Cause

Only the paused unit had the mark of the lost entries. The new leader does not wait for a silent unit, so it gave its own marks to the others, and no log had every mark.

## Fix

A reply that rests on the mark of one unit also waits for the mark of a second. The leader asks two others, and takes the first answer. A reverted leader then finds a mark that it lacks although one unit is silent.

## Test

`TestRevertedServerHealsBesideASilentUnit`.

## Cost

While a server is down or slow, a reply takes up to three swaps in parallel instead of one. If every other unit hangs or is slow, it waits up to 1.4 s for them.

## Rejected, and remaining

Swapping no unit while a server and a unit are both unheard would be complete, but one failed machine with a server and an unmirrored unit would then stop every image.
The servers still stop if the unit and its witnesses are all silent at the election, or no witness answered the old leader.

No rule removes that. A new leader that hears neither one server nor some units has the same log and gets the same messages in two runs. In one, a machine
with that server and those units has failed for good, and the other units' files must continue. In the other, its own log is reverted and the silent nodes have
the only evidence, so anything that it commits forks the log. More witnesses only raise the number of units that must be silent. The servers then stop rather
than discard either log. [A later fix](reverted-server-and-silent-witnesses-leave-no-leader.md) lets a leader wait while most units are silent.
