# Restoring and checking layers

**Problem.** After a snapshot, an image's saved overwrites are in a layer that only later metadata names. A backup from before the first snapshot read the extents' home, and silently lost them if no archive was readable.
Every other restore that was not exact was refused, so one lost unit with a layer blocked it for good. Both were found by reading the refusals: they rested on the restored state knowing that it had had layers.

## Where the facts come from

| Option | Result |
|---|---|
| A flag in the unit's label, and a refusal | Closes the loss, but leaves a cluster with only a backup unrestorable. Not built |
| The new leader reads the tables over iSCSI | The restore could not name the losses before it changes something, and every image would wait for that step. Not built |
| **The restore reads each table through the control API** | Chosen. The unit runs its usual recovery on a device that drops writes, so there is one parser of the journal, and it works in any role. The restore reads again after the takeover |

## What a difference leads to

One function compares a table with the metadata, for `check` and for the restore. It accepts every state that an interrupted operation can leave, so an exact restore changes no layer.
For a file with a mismatch, all rows become hidden layers, except those of snapshots that have every row. The image gets a new head under its highest generation, and the usual cleanup merges the rest.

| Question | Decision | Why |
|---|---|---|
| Reuse the newest row as the head? | No | It may be on only some units. A new head is added to all by the code that finishes a rollback, with nothing to zero, so the leader has no new step |
| Add missing ancestors to a unit? | No | A template's cleanup could erase a row that a clone's restore adds again. A row takes the nearest ancestor that its unit has |
| An old disk has a head that the other units have merged since | It becomes an ancestor of their layers | Otherwise the cleanup would drop writes that this disk had saved |
| A clone's template has lost its layer | The clone is detached | The template's later writes have been copied to the home that the clone would read |
| A snapshot lacks its row on one unit | It is deleted, with a flag | Keeping it would need a row that only a leader can add, and would show other data than at its time |

A relocation or a flatten after the backup is not followed, since the archive has replaced the records of moves. The image is named instead: a first version listed such a clone as keeping its writes.

Layer ids jump with the term at each restore, so that generations stay ordered across histories.

## Tests, and what failed

- `test/cli/snapshot_restore_test.go` compares the bytes of every image and snapshot on real units: after the restore, after its cleanups, after further operations, and after the last snapshot is gone.
  It covers the exact restore on mirrored units, servers that are lost while a unit holds the first command of each operation, backups under random operations, a lost unit and an old disk.
- Its old-disk case found a clone's head under a layer of another file: a search in an empty group of a table returns the neighbouring group's row.
- An export that had waited for the new head failed, because the end of a rollback counted as a write.
- `TestRestoredLayersMatchTablesOfAnyAge` gives the metadata and two units random ages, and checks the structure, not the data. It showed that resuming a unit's half-done removal as such is wrong:
  an older unit can give that layer a second child. Such a layer is now only hidden.
