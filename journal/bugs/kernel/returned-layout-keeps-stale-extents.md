# A returned layout left stale extents in Linux

Found by a model tester of the connectors.

## How it showed

A host lacked a login to one unit of a striped image. It punched a part on the other unit, and two minutes later its write to that part landed in another image.

## Cause

At an unusable device, `pnfs_error_mark_layout_for_return` returns the layout without `return_range`, and the failure bit keeps the extent tree alive. The
server released a return at once unless it answered a recall of an open file.

## Fix

A return is also deferred if it can come from that path: it names one mode, or the layout has both. So is the answer to a recall of a closed file. The
recall that precedes any free then prunes the tree. A deferred layout that stays unused for 1 s is recalled, which fences nobody unless a request waits.

## Test

`TestReturnAfterADeviceFailureReleasesNothingBeforeARecall` in `internal/server/nfsd`.

## Cost

One more callback and log entry for each such return.
