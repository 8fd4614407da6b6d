# ENOSPC after a deletion

A model tester of the servers found it. In a full pool, a write just after a deletion got `ENOSPC` in 16 of 80 rounds. It also failed
`TestFullPoolRecoversAfterDeletionAndShowsOnlyZeros` now and then.

**Cause.** The coordinator decided whether to wait by counting deleted files after the allocation had failed. If the last reclaim was applied in
between, the outdated error was final.

**Fix.** The allocation itself returns the temporary `ErrSpacePending`, from the state in which it failed. The check before an `ALLOCATE` and the
start of a relocation use the same function. A failed command changes nothing, so the new error needs no cluster version.

**Test.** `TestShortageIsTemporaryWhileADeletedFileCanBeReclaimed`.

**Cost.** A failing allocation scans the deleted files and relocations. Reading the count before the attempt was rejected: a deletion can also fall
between that read and the attempt.
