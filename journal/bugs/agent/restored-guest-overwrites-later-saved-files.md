# A restored guest overwrote later saved files

Found by a model tester of open leads.

## Symptom

A guest was saved, booted afresh to sync a file, and then restored from the save. The restore was accepted, and the file was gone. Over NBD, so was a file that a tool had written.

## Cause

The vhost-user handoff compared only the UUID, and the later boot recorded a handoff of its own. NBD had no check.

## Fix

On vhost-user, the restored rings must have the fingerprint of the last stop (see [the revoked guest](revoked-vhost-guest-migrates.md)).
For NBD, the image records the last guest from which another user took it, and refuses that guest a start with `-incoming`.

That missed a later run of the same domain, two other guests, a replaced image and guests without `-uuid`. So the image also records when its last writer began to write,
and the leader refuses a save that is older. The hook finds the save among libvirt's open files, and the agent otherwise in the value of `-incoming`. An age is sent, not a time, so clocks need not agree.

**Fixed later:** [some copied saves and a continued guest](copied-save-overwrites-later-files.md), and [clock steps](current-save-is-refused.md).

## Test

`TestVhostUserRestoreContinuesOnlyTheLastStop`, `TestNBDRestoreContinuesOnlyTheLastRun`, `TestNBDRestoreIsRefusedOnAReplacedImage`, `TestLibvirtRestoresOnlyTheLastRun` and `TestNBDRestoreIsRefusedAfterAnotherUsersWrite` in `test/agent`.

## Cost and rejected options

Recording a handoff only for a save is impossible. libvirt pauses the guest first, so the agent sees the same stop and exit as for a shutdown.

Over NBD, the restores of the newest save and of an older one have the same handshake, and the first attempt gave up there. It overlooked the save's file.
A token in the domain's XML fails, because a hook may not call libvirt and cannot change the XML at a start. Hashing guest memory needs `CAP_SYS_PTRACE` and a moment of the save, which NBD does not show.
Stamping the take instead of the first write would make a restore that fails early unrepeatable. Requiring that the save is no newer than the last run's end
would refuse each save that `scp` has moved, and still admit a copy made during that run.

The cost: a QEMU whose save the agent cannot find, as with `-incoming defer` or libvirt without the hook, needs the `incoming` tag once the image has had a second writer.
Four stored fields and one companion procedure are new, at cluster version 4.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
