# A mount grew an image that a guest held

Found by a model tester of the clients.

## How it showed

truncate(2) on a Linux host grew a running guest's image from 4 MiB to 1 TiB.

## Cause

SETATTR checked ownership only as a part of freeing blocks, and so only for a shrink.

## Fix

From cluster version 3, a growth through an open needs an attachment that may write. One without an open is refused beside another client's member, and against a pin.

## Test

`TestStockClientCannotGrowAnImageThatAnotherHolds` in `internal/metadata`.

## Cost

None.
