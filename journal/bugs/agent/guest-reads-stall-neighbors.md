# One guest's reads stalled the other images of its host

Found by a model tester of guests.

## Symptom

A guest submitted 512 reads of 31.5 MiB, and a neighbor's 4 KiB write took up to 32 s.

## Cause

A ring had no limit on its bytes in flight, and all images of a host share one first-in, first-out session per unit.

## Fix

The rings of a device take no request while it has 64 MiB of reads and writes, as an NBD connection does. A write that waits for space does not count, so reads still pass it.

## Test

`TestDeviceGetsABoundedNumberOfBytes` in `internal/vhostuser`.

## Cost and rejected options

One atomic addition per request. A limit per ring would have allowed 256 times as much.
