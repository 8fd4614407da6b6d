# A copied or read store failed on a full file system

**Found by** a model tester of the units.

**Symptom.** After `cp -a` of the data directory, or `cat` of its tables, an overwrite on a full file system stopped the unit.

**Cause.** A copy has holes in the unwritten part of a segment, which the store took for allocated. Another program's readahead leaves large folios of
a table, and a store to one needs blocks for all its holes.

**Fix.** The start allocates every segment that is used or has data. One that it cannot allocate is never written: a head moves to a free segment.
After a failed page fault the store evicts the surrounding 2 MiB and repeats the access.

**Test.** `TestCopiedStoreAcceptsOverwritesOnAFullFileSystem`, `TestStoreWhoseTablesWereReadAcceptsOverwritesOnAFullFileSystem`.

**Cost.** One more store to memory per changed block.

**Rejected, and what remains.** Evicting the tables only at the start would miss a backup job that reads them later.
