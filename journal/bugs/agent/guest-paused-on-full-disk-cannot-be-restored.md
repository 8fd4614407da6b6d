# A guest that was paused on a full disk could not be restored

Found by a model tester of the agent's fixes. No release had it.

## Symptom

A vhost-user guest was paused while a unit's disk was full. Space was freed and its write was saved, but its restore or migration was refused.

## Cause

`HandleStop` recorded the stop of the rings only if its one sync succeeded, and a paused guest never stops them again.

## Fix

The stop is also recorded after `ErrWriteRejected`, with which the client keeps the writes. `RecordHandoff` and the admission of a destination each
need a successful sync, and the source saves every later write before it completes. So the fingerprint's answer needs no sync.

## Test

`TestVhostUserGuestPausedOnAFullDiskContinuesOnceItsWritesAreSaved` in `test/agent`. It also requires the refusal while the disk is full.

## Cost and rejected options

No cost. Recording the stop after any error would have included lost data and a lost image.
