# Allocate grew a file that another host had truncated

Found by a model tester of the clients, and by a model tester of lost writes. The file had its old size again, and read zeros where it should have
ended.

## Cause

The range was checked against the cached size, and NFS ALLOCATE grows a file.

## Fix

The server keeps the size for the ALLOCATE of a native client.

## Test

`TestAllocationPastTheEndReservesSpaceAndKeepsTheSize` in `client`.

## Cost

None. Stock clients keep the behaviour of RFC 7862.

## Rejected

Fetching the size first would leave a race.
