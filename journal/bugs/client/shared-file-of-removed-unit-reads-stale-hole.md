# The host of a removed unit read zeros over saved data of a shared image

Found by a model tester of the server's and the restore's fixes.

## How it showed

A host and the home unit of a shared image without storage were behind a partition. The operator removed that unit, and another host saved a block. The first host still read zeros there.

## Cause

`unit remove` waited for the fence of a file without storage only if that was an unshared image.

## Fix

It waits for the fence of every such file, and names the file's path.

## Test

`TestEmptyImageDoesNotLeaveAHomeThatMayServeItsGuest` and `TestUnitRemovalNamesAnUnfencedFileInADirectory`.

## Cost

If a fenced host had a layout of an ordinary file without data, that file must be deleted before its lost home unit is removed.
