# A discard on a dead unit stalled the image's discards on other units

Found by a model tester of the fixes. An unreleased fault of [the record before the reply](../restore/restore-undoes-last-truncation.md).

**How it showed.** A unit died as a guest discarded the image's last extents on it. Every later large discard of that image hung, and `image info` named no wait.

**Cause.** A reply waited for every pending free of its file.

**Fix.** It waits only for those in its own range; for a change of size, that starts at the smaller of the two sizes. `image info` names the unit of each pending free.

**Test.** `TestPendingFreeDelaysOnlyRequestsForItsRange`, and the script `pending_free_blocks_file_that_left_unit`.

**Cost.** None. A second discard of the same range [still waits](../restore/backup-blocks-discard.md), since a restore would undo it too.
