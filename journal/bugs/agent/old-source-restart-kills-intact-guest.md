# The check of an old source agent killed intact guests (partly open)

Found by a model tester of the fixes, as a regression of [that check](agent-restart-corrupts-migrating-guest.md). `virsh migrate` succeeded, and `virsh resume` killed the only copy.

| Trigger | Cause | Fix |
|---|---|---|
| `--upgraded`: a new agent restarts, and has replayed an old one's writes | It inherits the missing retention ID, by which the servers recognized the old release | The mark counts only if the answer has no fingerprint |
| An agent of 0.3.0~pre1 restarts during a paused guest's migration | The refusal followed the end of the source | The destination's agent asks four times a second (`CHECK_SOURCE`), and kills its QEMU during the transfer, so the source keeps the guest |

**Test.** `TestRestartedSourceNeedsAFingerprint`, and the script `old_source_restart_kills_intact_guest`.

**Cost.** Those calls, which need no log entry, for each vhost-user disk of a libvirt destination.

**Still open** (`--late`): the old agent restarts at the switchover, or is down then. Admitting the guest was rejected: that release gives the same answers for
a guest that was paused throughout, and for one that was resumed and has lost dirty pages. Corrupt memory that gets saved is worse than a fresh boot.
Refusing every destination of such a source at its open would save the guest, but forbids the migrations by which a host is upgraded. [Polling](paused-migration-kills-only-copy.md) cannot tell whether the source still exists.
