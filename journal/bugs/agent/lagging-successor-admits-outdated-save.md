# A successor with a slow clock let an outdated NBD save be restored

Found by a model tester of the fixes. A guest was saved, wrote again, and lost its image to a guest on a host whose clock lagged by 10 s.

**Cause.** The last write was bounded by the successor's start, which compared two hosts' clocks.

**Fix.** That bound is removed.

**Cost.** [A false refusal](unwritten-disk-refuses-current-save.md) returns, so `TestBarredGuestOutdatesNoSaveOfAnUnwrittenImage` no longer has a write after the successor's start.

**Test.** `TestSuccessorWithALaggingClockHidesNoWrite`.
