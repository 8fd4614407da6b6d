# A unit on a full XFS could not restart

**Found by** a model tester of the units.

**Symptom.** A unit that had filled its XFS exited at every start.

**Cause.** XFS wants free space for the whole range of an `fallocate`, even if that is allocated. The start allocates its tables' header pages and its
unwritten reserve again.

**Fix.** An `fallocate` that fails with ENOSPC counts as done if FIEMAP shows unshared extents under the whole range.

**Test.** `TestStoreOpensOnAFullXFS`.

**Cost.** None.
