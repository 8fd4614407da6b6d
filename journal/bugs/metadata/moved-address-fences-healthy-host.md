# A moved mount address fenced a healthy host

Found by a model tester of the clients.

## How it showed

A follower's machine failed silently, and the floating address moved. The Linux host reconnected, but got no recall, and was fenced after 10 s.

## Cause

The leader kept the half-open connection as the back channel, and so reported no fault. Linux binds a new connection only when SEQUENCE reports one.

## Fix

A stock client's SEQUENCE reports CB_PATH_DOWN on any connection that the client has bound to neither channel. With `nconnect`, Linux binds its further
connections to the fore channel only, which also clears the flag.

## Test

`TestSequenceOnANewConnectionAsksForABinding` in `internal/server/nfsd`.

## Cost

One BIND_CONN_TO_SESSION per connection.

## What failed or was rejected

Waiting for a callback to time out is too slow: an idle host would learn of it only at its next renewal, up to two thirds of a lease later.
