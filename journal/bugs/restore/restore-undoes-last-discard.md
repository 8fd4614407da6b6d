# A restore undid the discards of the last second

Found by a model developer of the restore.

## How it showed

All servers were lost just after a discard and a flush. The restored image showed its earlier data there.

## Cause

Only the reuse log showed a discard to a restore, and its record follows in a later, rate-limited batch.

## Fix

While a backup of the last day exists, DEALLOCATE zeroes the blocks in place before it frees them. That needs no record.

## Test

`TestRestoreKeepsTheLastDiscard`.

## Cost

With such a backup, freed blocks are zeroed twice, and a discard waits for a flush per 16 MiB of data. On a third-party unit it waits for the written zeros.

## What remains or was rejected

A thin third-party unit that has no space for the zeros is skipped, because a discard must work there. An older backup is outside the promised day.
The zeroing ends after about a second, because [it stalled takeovers](../metadata/long-discard-stalls-flushes.md). The rest of a longer discard still had this bug.
From cluster version 5 on, [a record before the reply](restore-undoes-last-truncation.md) replaces the zeroing, and covers these cases.
