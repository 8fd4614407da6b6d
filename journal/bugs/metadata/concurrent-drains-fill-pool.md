# Two drains that did not fit together were both accepted

A model tester of the operator's tools found it. Guests then got `ENOSPC` in a pool that was 60% free.

**Cause.** A drain compared its own unit's data with the free space, and ignored what running drains had yet to move.

**Fix.** From cluster version 3, that data is subtracted from the free space.

**Test.** `TestDrainsMustFitTogether`.

**Cost.** None. Nothing else was tried.
