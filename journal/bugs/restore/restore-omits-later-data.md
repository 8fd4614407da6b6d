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

`TestRestoreNamesTheUnitsWithLaterData`, `TestRestoreSearchesAllOfALargeUnit`.

## Cost

The first version read for 3 s, which no large unit fits. It then said that the unit "may have" such data, whether it had or not.
A unit now reports its holes, so the search is complete. Only a third-party unit or one of an earlier release is still read for 3 s, and its note says so.

## What remains or was rejected

It needs no flag. Nearly every restore would, so the documented procedure would fail, and the flag would also accept the losses that an operator can avoid.

A flag for every loss and the documented restore cannot both hold. Say that a guest saves a block in a new extent after
the backup. The procedure has to restore that backup without a flag. That block could only be kept if a unit knew its file and offset. No unit does: histories that differ only
in that offset leave the same bytes on the unit. Recording every allocation, commit and name on the units would make them a second metadata log.

Checked again for release 0.3.0. The search could refuse before the takeover, but the regression tests of the documented procedure save data in later extents
and restore without a flag, as `restore_leaves_data_beyond_size` does. The flag could not name the later images either, since only the lost metadata had their names.
