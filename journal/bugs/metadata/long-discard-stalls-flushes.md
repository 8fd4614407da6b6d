# A long discard stalled flushes and takeovers after a backup

Found by a model tester of the server's and the restore's fixes. An unreleased regression of [the fix for the last discard](../restore/restore-undoes-last-discard.md).

## How it showed

A 2 GiB discard took 15 s on a target that answers in 60 ms. The guest's flushes, a migration and a restart on another host waited for it.

## Cause

DEALLOCATE zeroed all of its data, with a flush per 16 MiB, in one attempt that held the range.

## Fix

The zeroing ends once it has run four steps and taken a second. The whole range is then freed in the usual steps of 512 extents.

## Test

The script `long_discard_stalls_flushes`, also with `--kill`.

## Cost

A restore can still undo the unzeroed part of such a discard, if all servers are lost within about a second of it.

## What was rejected

A delay status after each step would not release the guest's flush, and its retry could zero what another host wrote meanwhile.

## What is open

With the probe of [a later fix](../restore/restore-undoes-repeated-discard.md), `--long` fails: on a target that answers in 300 ms, the discard and a flush take 6.3 s instead of 2.2 s.
The probe prevents a wrong answer, so it stays, and that variant is an expected failure.
