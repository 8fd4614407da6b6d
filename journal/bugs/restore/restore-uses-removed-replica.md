# A restore used a replica that had been removed

Found by a model tester of the operator's tools.

## Symptom

Both replicas were replaced after a backup, and the old processes still ran. With the server's old `config.toml`, the restore used one of them, and flushed writes reverted with no flag.

## Cause

The restore knows only the replicas of the backup and the configuration, and nothing tells a replica that it was removed.

## Fix

A replica stores the name of its last peer. If the chosen one is not a running primary, and that peer is unknown, the restore names it and asks for the present configuration.

## Test

`TestRestoreNamesTheSuccessorOfARemovedReplica`.

## Cost

One field in a unit's `state`, which earlier releases ignore.

## Rejected, and remaining

A replica that was removed under an earlier release has stored no name. [Its epoch](restore-uses-removed-replica-beside-resynchronization.md) is used instead.
