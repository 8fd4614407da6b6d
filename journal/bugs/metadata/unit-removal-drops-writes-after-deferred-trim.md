# The removal of a unit dropped a completed write

Found by a model tester of lost writes. After `unit drain` and `unit remove`, a trim of a hole made the flush fail, because it needed a session with
the removed unit.

## Cause

When a deferred trim freed its extent, the client cached the hole under the unit of that extent. The server lists holes under the home unit, and
neither a takeover nor a drain involves a unit that the image has left.

## Fix

The hole is cached under the unit of another cached hole, which is the home unit. If there is none, the range is removed from the cache.

## Test

`TestFreedRangeIsConfirmedByTheHomeUnit` in `client`.

## Cost

In an image with no cached hole, the first request for a range that was freed in this way needs the server.
