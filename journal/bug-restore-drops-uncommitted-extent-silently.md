# A restore dropped saved writes in an extent that was uncommitted at the backup

Found by a model tester of the operator's tools.

**How it showed.** A guest had an unflushed first write during the backup. The restore lost it and every later saved write in that extent, and named nothing.

**Cause.** The restore freed all provisional extents, and its search for later data left them out.

**Fix.** It commits those below their file's size. Such an extent was zeroed before its allocation, and the reuse log names it before it has another owner,
so it holds only zeros and writes to that file. The discard of a provisional extent is therefore recorded before its reply too.
They are still freed on an old disk, and in a backup from before cluster version 4, which does not mark unconfirmed allocations. The search covers those.

**Test.** `TestRestoreKeepsProvisionalExtentsThatWereNotReused`, and the script `restore_drops_uncommitted_extent_silently`.

**Cost.** A restored image can show an unsynced write there, as it can in any other extent, and keeps an extent that it never wrote.
