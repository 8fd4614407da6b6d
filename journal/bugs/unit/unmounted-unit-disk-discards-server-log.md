# An unmounted unit disk let the only complete log be replaced

Found by a model tester of the open leads.

## Symptom

After a revert, a unit booted without its disk. The old leader adopted the reverted servers' log, and flushed blocks were lost.

## Cause

Only the unmounted disk had the mark of those blocks. The reverted servers continued, and a server that lacks a mark does not wait for an empty replica.

## Fix

A [second unit holds each such mark](../replication/reverted-server-and-paused-unit-leave-no-leader.md), so the reverted servers do not continue. A server in conflict also saves its state as
`conflict-INDEX.backup` in its data directory before logs are compared without an empty unit's mark.

## Test

`TestRevertedServerHealsBesideASilentUnit`, `TestServerSavesItsStateBeforeItIsReplacedBesideAnEmptyUnit`.

## Cost

That of the second mark, and one file per such conflict.

## Rejected, and remaining

Waiting for the empty unit would stop the servers for good if its disk is really lost, since only a leader can refill or remove it.
