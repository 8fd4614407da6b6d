# A guest on a shared image migrated without its completed writes

Found by a model tester of guests.

## Symptom

A vhost-user guest wrote to a `--shared` image during a migration, and its agent was killed. On the destination the flush succeeded, and the range read as zeros.

## Cause

An ordinary file has no attachment, so no handoff made the source write-through or ordered its completions.

## Fix

A disk without an attachment always completes in order, and saves each write first. Its source cannot confirm the dirty log either, which also holds for a read-only disk.
So a destination gets such a disk only after an image on vhost-user, whose handoff shows that the agent ran at the switchover.

## Test

`TestVhostUserWriteToASharedImageIsSavedOnCompletion` and `TestSharedVhostUserDiskMigratesOnlyBesideAnImage` in `test/agent`.

## Cost and rejected options

Every vhost-user write to a shared image includes a sync. A guest whose vhost-user disks are all shared or read-only cannot migrate; the refusal comes before the
migration starts. Asking every host that has the file open was rejected: a source that has exited leaves no record on an ordinary file.
