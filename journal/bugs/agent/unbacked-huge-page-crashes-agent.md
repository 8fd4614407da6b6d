# An unbacked huge page crashed the agent

Found by a model tester of open leads.

## Symptom

A read into an unpopulated huge page, with an empty pool, killed the agent with SIGBUS. Each next agent repeated the request and crashed too.

## Cause

The seal against shrinking does not make the pages of a hugetlb file exist, and nothing recovered from a fault.

## Fix

Every access to guest memory in package `vhostuser` runs under `catchFault`, and a fault stops that queue. With huge pages the device gets a copy of the data,
so no other package touches such memory. A dirty log or an inflight buffer with huge pages is refused.

## Test

`TestUnavailablePageStopsOnlyItsQueue` in `internal/vhostuser`, with a protected page in place of a huge one.

## Cost and rejected options

A guest with huge pages pays one more copy per read and write, in at most 64 MiB of requests. Reserving the pages at `mmap`, or `MADV_POPULATE_WRITE` per request,
was rejected: a balloon can release a page after either.
