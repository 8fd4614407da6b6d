# An unreadable table sector was not repaired

**Found by** a model tester of the units.

**Symptom.** One bad sector under `index` gave EIO for 2 MiB beside an in-sync mirror. An unmirrored unit exited at every start.

**Cause.** The page fault became a plain I/O error, which the mirror does not repair, and no store to that page could succeed.

**Fix.** After a fault the store reads the page sector by sector, rewrites it with zeros for the unreadable ones, and repeats the access. Those
entries then differ from their tags, so they are ordinary corrupt blocks. A sector is given up only after four attempts in 0.6 s, in each of which the
disk read another sector. Separately, a segment that the cleaner cannot read is tried again every minute, instead of staying pinned until a restart.

**Test.** `TestOnlyPersistentlyUnreadableTableSectorsAreReplaced`, `TestSegmentIsUnpinnedAfterAReadError`;
`TestStoreWhoseTablesWereReadAcceptsOverwritesOnAFullFileSystem` covers the repeated access.

**Cost.** The store pauses for 0.6 s per bad page. An unmirrored unit loses the sector's 64 or 256 blocks until they are overwritten.

**Rejected, and what remains.** Replacing the page at the first fault would turn a path reset into lost blocks. Rebuilding the entries needs every
record header of the log.
