# A restored guest overwrote later saved files

Found by a model tester of open leads.

## Symptom

A guest was saved, booted afresh to sync a file, and then restored from the save. The restore was accepted, and the file was gone. Over NBD, so was a file that a tool had written.

## Cause

The vhost-user handoff compared only the UUID, and the later boot recorded a handoff of its own. NBD had no check.

## Fix

On vhost-user, the restored rings must have the fingerprint of the last stop (see [the revoked guest](bug-revoked-vhost-guest-migrates.md)).
For NBD, the image records the last guest from which another user took it, and refuses that guest a start with `-incoming`.

**Still open over NBD:** a restore after the same domain has run again, after two other guests, or without `-uuid`.

## Test

`TestVhostUserRestoreContinuesOnlyTheLastStop` and `TestNBDRestoreIsRefusedAfterAnotherUsersWrite` in `test/agent`.

## Cost and rejected options

Recording a handoff only for a save is impossible. libvirt pauses the guest first, so the agent sees the same stop and exit as for a shutdown.

Over NBD, the restores of the newest save and of an older one have the same command line and the same handshake, and the agent sees no guest memory. So any rule refuses both
or neither, and refusing both would end `virsh restore`. Under libvirt a token in the domain's live metadata could tell them apart, but a hook may not call libvirt, and cannot change the XML at a start.
