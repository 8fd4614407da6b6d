# A destination's run admitted an outdated NBD save after a move

Found by a model tester of the fixes. An idle destination reported its run after the last writer had lost the image, and before that writer had reported.

**Cause.** That run [started the range of current saves](failed-migration-admits-outdated-save.md) once the writer was no member, although it began before the last write.

**Fix.** A destination's run only extends the range.

**Test.** `TestFailedDestinationsRunAdmitsNoOutdatedSave`.

**Cost.** If its source never reports, the save of a migrated guest that has not written a disk needs the `incoming` tag.
