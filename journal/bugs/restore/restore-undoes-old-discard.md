# A restore undid a discard from 30 s before the loss of the servers

Found by a model tester of the operator's tools.

**How it showed.** On a target that zeroes 100 MiB/s, 62 of 383 sampled blocks of a flushed 12 GiB discard had their earlier data after a restore.

**Cause.** Freed blocks were recorded only as they were zeroed, so the known window of "about a second" was the unit's whole backlog.

**Fix and cost.** [The record now precedes the reply](restore-undoes-last-truncation.md).

**Test.** `TestRestoreKeepsEveryDiscardAndTruncation`, and the script `restore_undoes_old_discard`, also with `--shrink`.
