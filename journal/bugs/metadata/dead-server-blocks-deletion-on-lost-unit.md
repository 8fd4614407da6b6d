# While a server is down, a lost unit cannot be given up

Found by a model tester of the operator's tools.

## How it showed

A machine with a follower and an unmirrored unit was lost. `image delete --force` of a held image on that unit failed after 60 s with a timeout,
and with a reader it failed every time. `unit remove` failed in the same way for an image without data.

## Cause

While a server is down, a reply about a file waits until each of its units has the log's mark. That included the revocation and the change of the home unit,
which exist to get a file off a unit that never answers.

## Fix

Those two commands grant nothing. They now need the marks of the file's available units and of witnesses, as the unit's removal does.

## Cost

If the silent unit returns after all, and a server is reverted, only the other units expose that server. The same holds after a relocation from a silent unit.

## Test

`TestLostUnitIsGivenUpWhileAServerIsDown` in `test/cli`.
