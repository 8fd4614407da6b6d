# One client within its limits caused elections

A model tester of the servers found it. A client took 28,000 layouts with one new extent each, and the leader lost its term.

**Cause.** Once the cluster had 16,384 provisional extents, each allocation counted those of its host by scanning all of the host's layouts: 4 ms per
command.

**Fix.** From cluster version 3, the scan ends after 512 rows, and the host then counts as being at its limit. That is safe, because its new extents
are committed at once as zeros. A tally per host was rejected: an extent belongs to a file, whose layouts can be those of several hosts.

**Test.** `TestAllocationScansABoundedNumberOfLayouts`.

**Cost.** In such a cluster, a host with more than 512 layouts keeps the space of extents that it never writes.
