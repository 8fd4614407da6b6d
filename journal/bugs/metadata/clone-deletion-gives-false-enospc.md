# A clone's deletion gives a false ENOSPC

A model tester found it in 0.4.0.

**Symptom.** A clone was deleted from a full pool. First writes got `ENOSPC` for up to 10 s more, where they wait after the deletion of a plain image.

**Cause.** `getShortageError` knew only deleted files and relocations as sources of space, and not the cleanups of layers. The leader also learned a pool's new size only every 10 s.

**Fix.** From cluster version 8, an allocation waits while a cleanup can run on units in service. The cleanup records the pools' sizes before it ends. A corrupt page can stop a cleanup indefinitely, so the leader returns `ENOSPC` while all cleanups are failing.

**Cost.** In a full pool, `ENOSPC` comes only after the running cleanups, even if those free nothing.

**Test.** `TestShortageIsTemporaryUntilTheLayersOfADeletedCloneAreRemoved`, and the script `clone_deletion_gives_false_enospc`.
