# The search for a damaged entry stalled all writes

Found by a model tester of the third table. It was a regression of [that fix](stream-reset-destroys-intact-copy.md), and in no release.

**How it showed.** A write to an intact block waited 35 s, on a slow disk with a log of 768 MiB.

**Cause.** A repair held its range lock, which covers every 61st MiB, while the store read every record header.

**Fix.** The repair first checks the peer's copy without the lock. The store keeps the search's result for the second, locked check.

**Cost.** A second fetch for each repair from a peer that is not in sync. A read of the damaged block still waits for the search.

**Test.** `TestSlowCheckOfACopyDelaysNoWrite`.
