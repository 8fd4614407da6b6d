# A restore lost later images and extents without saying so

Found by a model's comparison of the documents.

## How it showed

The restore succeeded, and its output did not mention the data that was saved in extents from after the backup.

## Cause

No record shows an allocation, and only the lost metadata had the names.

## Fix

The restore reads the blocks that have been allocatable since the backup and that no restored file maps. It names each unit with data there, and that unit's images.
Nothing is erased until the servers start.

## Test

`TestRestoreNamesTheUnitsWithLaterData`.

## Cost

Up to 3 s per restore. A unit that is not read by then is named as uncertain.

## What remains or was rejected

It needs no flag. Nearly every restore would, so the documented procedure would fail, and the flag would also accept the losses that an operator can avoid.
