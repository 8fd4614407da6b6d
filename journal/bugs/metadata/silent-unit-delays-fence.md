# A silent unit delays the takeover of an image on another unit

Known from the code or the design, and reproduced by a model.

**Symptom.** A host and an unrelated unit pause together. The takeover of that host's image takes over 10 s in place of about 2 s.

**Cause.** The leader waits up to one lease for every unit in service to confirm the preempt.

**Fix.** A unit of which no replica serves leaves service after 1.2 s. One that still serves keeps the lease: see [ten-times](../../decisions/ten-times.md).

**Test.** The script `silent_unit_delays_fence`, and `TestTakeoverDoesNotWaitALeaseForAUnitThatIsDown` in `test/cluster`.
