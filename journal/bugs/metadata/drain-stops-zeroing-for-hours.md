# A drain stopped the zeroing of its target for hours

Found by a model tester of the operator's tools.

## Symptom

After a backup and a drain of 225 images, first writes hung in a pool that was 90% free.

## Cause

Moves may take a reuse log 1/16 of its ring beyond the share of the zeroing, which then waited until that much had been released: 3 hours.

## Fix

While moves hold the log beyond that share, a unit with under 256 MiB of zeroed space takes a record whenever the ring has released one since its last.
That is never faster than the release, and a further bound keeps every backup of the last day restorable.

## Test

`TestMovesDelayZeroingByOneRecord`.

## Cost

A drain that has used its burst yields those records to the guests.

## Rejected, and remaining

Requiring no zeroed space at all failed: 3 MiB remained, too little for an extent.
Spilling to another unit whenever zeroing lags would scatter images in ordinary use. A first write can still wait for one record: 170 s on 1 GiB, 3 s on 64 GiB.
