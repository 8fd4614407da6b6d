# The restart of a replaced, full primary made its copies worthless

A model tester of the fixes found it. It was never released.

**Cause.** A replica without a record of its changes vouches for no block. A full disk cannot store that record, and an orderly stop put it in the preallocated state only on a primary.

**Fix.** A deposed primary stores it there too, until it is in sync again.

**Test.** The script `full_replica_restart_destroys_intact_copy`.

**Cost.** None.
