# Truncate and Remove ran twice after a session had expired

Found by a model tester of the clients. Replies were dropped for over 2 minutes. The client then repeated Truncate, Remove and Create in a new
session, which destroyed what another host had saved since.

## Cause

The reply cache was deleted with the session, and the client treated the expiry as a reason to repeat any request.

## Fix

From cluster version 3, the deletion of a native client keeps the sequence number of the last applied request of each slot, for 128 sessions per host.
The client asks with GET_OUTCOME, and repeats a create, remove, truncation, discard or zeroing only if it had no effect. If the server has forgotten
the session, the call fails with `ErrOutcomeUnknown`.

## Test

`TestRequestsRunOnceAcrossTheLossOfTheirSession` in `client`.

## Cost

A new table in the snapshot. A zeroing of an ordinary file through the server always takes a log entry.

## Rejected

Always returning an error would be safe, but an expiry is promised to cost only time.
