# The guest of a removed unit read zeros over its successor's data

Found by a model tester's reading of the code.

## How it showed

A host and its image's home unit were behind a partition. The operator removed that unit and restarted the guest elsewhere. The old guest still read holes and flushed.

## Cause

The home unit proved the key live for a hole, and `unit remove` gives up the fence on that unit.

## Fix

The client asks a unit that has storage of the file, which cannot be removed. An image without any storage has no such unit, so
`unit remove` waits for its fence and then asks for its deletion.

## Test

The script `guest_of_removed_unit_reads_stale_hole`, and `TestEmptyImageDoesNotLeaveAHomeThatMayServeItsGuest`.

## Cost

The first read of a hole may need a login to another unit. An empty image that was open has to be created again.

## What remains or was rejected

A client of an earlier release still asks the home unit. So did [one that had cached only holes](../client/host-with-only-holes-reads-stale-hole.md).
