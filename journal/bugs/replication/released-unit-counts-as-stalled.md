# A unit that had released its archive areas counted as stalled

**Found by** one failure of `TestConversionMovesTheArchiveBeforeItReplacesAStore`.

**Symptom.** A drained unit was converted with its archive, although a healthy fourth unit could take that. Nothing was lost: the conversion copies the areas.

**Cause.** A writer's wait starts when its unit gets areas, and ended only with progress. A unit that was replaced by a better one before it had made any, as when units come up one after
the other, thus counted as stalled from 3 s to 30 s later. That this happened in the failed run is inferred: it logged no failure of the archive, and the conversion began 3.05 s after the units' start.

**Fix.** The wait ends with the release, unless the unit has failed or stalled by then.

**Test.** `TestReleasedUnitIsPassedOverOnlyIfItHadStalled`.

**Cost.** None.

**A second cause.** The test failed in the same way again. A selected unit records, without a log line, that it lacks an area until its first zeroing. If another unit took its turn meanwhile,
that failure made it count as stalled from 3 s to 30 s later. It now counts only while the unit is selected (`TestLackOfAnAreaStartsAStallOnlyWhileTheUnitIsSelected`). This cause is inferred too.
