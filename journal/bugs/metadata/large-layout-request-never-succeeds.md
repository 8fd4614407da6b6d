# A large LAYOUTGET was delayed indefinitely

Found by a model tester of the leads of earlier reports.

## How it showed

A LAYOUTGET with a minimum length of 6 GiB got NFS4ERR_LAYOUTTRYLATER for 77 s on an empty unit.

## Cause

A grant allocates in one command, and waited for more zeroed space than the 4 GiB that a unit prepares.

## Fix

A request above that reserve gets NFS4ERR_TOOSMALL if the zeroed space does not suffice.

## Test

`TestLayoutAboveTheZeroedReserveIsRefused` in `internal/server/coordinator`.

## Cost

None. Neither Linux nor own clients send such a request.
