# One lost range failed every writer on its host

Found by a model tester of recorded histories. Three handles of a host wrote an ordinary file. The host was fenced, and another overwrote one block.
All three failed, and an untouched write was dropped.

## Cause

The replay stopped at the first refused range, and records did not name their File.

## Fix

Each record names its writer, also across a restart. If a run of records is refused, each is asked for by itself. Only the refused ones are dropped,
and only their Files fail. A replay also drops records only for an error that proves their loss; any other, such as a failed unit lookup or
`ERR_INVALID`, keeps them.

## Test

`TestLostRangeFailsOnlyItsWriter` in `client`.

## Cost

Up to one call per record after a conflict. A record is dropped whole, up to 256 KiB, if any block of it was overwritten.
