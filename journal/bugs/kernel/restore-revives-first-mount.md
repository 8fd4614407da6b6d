# After a restore, a Linux client wrote into another file

A model tester of the fixes suspected it, and a script with a Linux guest confirmed it.

## How it showed

A host had two mounts. The first got a layout after the backup, and reached no server after the restore. Once the second had registered its key, a write of the first landed in another file.

## Cause

The restore forgot which client has [the host's initiator](second-mount-writes-after-fence.md), and a Linux host keeps its CHAP secret, so its session recovers.

## Fix

From cluster version 4, a restore gives no layouts to the backup's Linux hosts until `host remove` and `host add`, unless the backup shows a fenced owner.
A host that is added to a restored cluster gets a secret of that history. Either way it logs in again, which replaces the block device of the cached layouts.

## Test

The script `kernel/restore_revives_first_mount`, and `TestRestoreDistrustsTheSessionsOfLinuxHosts`.

## Cost

The field `Host.SecretHistory`. After a restore, those hosts use mediated I/O until the operator has acted.

## What remains or was rejected

`host remove` also forgets the owner. The script passes with `--remove`, because of the new login.
