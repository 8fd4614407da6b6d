# A migrated guest could not get its first vhost-user disk

Found by a model tester of guests.

## Symptom

`device_add` failed in a guest that had once migrated without a fencefs disk.

## Cause

Its QEMU still had `-incoming` and had written no image, so the open needed a handoff.

## Fix

If the handoff fails and the command line has no vhost-user disk, the agent opens an image without members as for a new guest. It then serves only new rings, so a wrong guess cannot continue an outdated guest.

## Test

`TestMigratedGuestGetsItsFirstVhostUserDisk` in `test/agent`.

## Cost and rejected options

A restore without a handoff whose disks are added by QMP gets I/O errors, instead of a failed `device_add`. Admitting only images that never had a holder would have excluded imported ones.

Since 0.4.0 that needs the socket of `agent attach --incoming`, because a [save without rings](../../decisions/saved-memory.md#the-last-four-cases) has new rings too.
