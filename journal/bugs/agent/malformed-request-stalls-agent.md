# Malformed requests of a migrating guest stalled the agent

Found by a model tester of guests.

## Symptom

With the dirty log on, 16 refused reads of 250 descriptors of 4 GiB stalled a neighbor's read for 30 s.

## Cause

Every writable range of a chain was marked in the dirty log, page by page, on the shared event loop, even if nothing had been written there.

## Fix

`decode` reduces the ranges to what the request can write: the data of a valid read, the serial number, and the status. That also covers a flush and a
serial number request with such buffers, which are valid. Marks are now set 64 pages at a time.

## Test

`TestDirtyLogOmitsBuffersThatARequestCannotWrite` in `internal/vhostuser`.

## Cost and rejected options

No cost. Treating a large chain as a ring fault would have turned an I/O error into a stopped queue.
