# After 12 s of silence, a guest's shared and base images were deleted without --force

A model tester found it.

**Symptom.** `image delete` and a shrink succeeded on the shared image of a paused agent, and then on that host's base images.

**Cause.** A refused command expired the client of a silent writer, with all its opens.

**Fix.** It expires only the administrator's commands and the readers on Linux mounts. From cluster version 8 the servers keep a lost open until its user is known to have ended. [The decision](../../decisions/users-of-an-image.md) has the options.

**Cost.** A silent Linux writer of a shared image needs `--force`, as that of any other image does.

**Test.** The script `short_outage_unprotects_shared_image`, and `TestIdleDisksStayInUseUntilTheirUserEnds`.
