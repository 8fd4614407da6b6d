# A restore could not use a unit that was added again under its name

Found by a model tester of the operator's tools.

## Symptom

After a drain, a removal and a second `unit add` of one name, the restore did not find the images that had moved to the new unit. The only flag zeroed them.

## Cause

A configured unit was a candidate only if the backup lacked its name.

## Fix

Every configured unit is a candidate, unless its replicas have the designator of a unit in the backup. If it is needed, it takes the name, and the earlier unit is removed.

## Test

`TestRestoreFollowsARelocationToAUnitThatWasAddedAgain`, and `TestRestoreAfterRandomCommands`.

## Cost

A second status request to each replica.
