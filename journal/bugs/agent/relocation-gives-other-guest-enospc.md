# A relocation gave another guest ENOSPC

A model tester of the servers found it: in a nearly full pool, a guest got `ENOSPC` while another image was relocated.

**Cause.** A batch holds its sources and up to 32 MiB of targets at once, and allocations waited only for deleted files.

**Fix.** A shortage is temporary while a relocation runs whose sources return to the pool. See [the deletion's
entry](../metadata/false-enospc-after-deletion.md). The sources of a drain do not return, so a drain does not count.

**Test.** `TestShortageIsTemporaryDuringARelocation`.

**Cost.** A true `ENOSPC` waits for the running batches. Nothing else was tried.
