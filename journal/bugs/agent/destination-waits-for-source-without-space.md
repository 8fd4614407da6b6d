# A destination waited 10 s for a source that waited for space

A fault test showed it on a busy machine, and a model reviewer of the changed tests noted that no test did any longer.

**Cause.** A read had overtaken a write that waited for space, so the rings could not become ordered. The source answered "not yet" until the destination's timeout, in each of QEMU's attempts.

**Fix.** A source whose rings are not ordered refuses as soon as one of its requests waits for space (`client.SpaceObserver`).

**Test.** `TestVhostUserWritesWaitInAFullPool`. `TestUnorderedRingsMigrateSafelyOnFullDisks` requires refusals again.

**Cost.** A migration is refused even if space would have been freed within those 10 s.
