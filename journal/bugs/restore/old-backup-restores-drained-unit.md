# A backup of release 0.2.0 restored a drained unit's outdated data

Found by a model tester of the open leads.

## Symptom

Under release 0.2.0, a unit was drained and removed within one second. The restore used its blocks, from before flushed overwrites, with no flag.

## Cause

That release recorded no relocation. The restore noticed one only by its zeroed source, and a removed unit is never zeroed.

## Fix

A relocation leaves data on its target. So unless a unit has a history id, which shows that it was still a member at version 2, the restore reads all space that was allocatable on the
other units since the backup. If any of it is not zero, or cannot be read, it names the unit's images and needs `--accept-data-loss`.

## Test

`TestBackupOfVersion1NeedsAFlagIfAnotherUnitHasLaterData`.

## Cost

Such a restore reads up to 4 GiB per idle unit, and most backups of a busy cluster of version 1 need the flag. It changes nothing in their result.

## Rejected, and remaining

Nothing says which image the later data belongs to, so the relocation cannot be followed.
The first version took over 5 minutes for one idle unit on a loaded machine, because the control API sent every zero in JSON. A unit now omits a range of zeros.
