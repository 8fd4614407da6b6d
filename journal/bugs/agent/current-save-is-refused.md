# A current NBD save was refused (partly open)

Found by a model tester of the fixes. [The check](restored-guest-overwrites-later-saved-files.md) refuses when in doubt.

| `current_save_is_refused` | Trigger | State |
|---|---|---|
| `--clock`, `--host-clock` | A step of the leader's or the host's clock | Fixed: [no two clocks are compared](copied-save-overwrites-later-files.md) |
| `--no-hook`, `--bypass-cache` | The save is not found: libvirt lacks the hook, or the save is below 1 MiB | Open |
| `--bitmap` | A restore that never ran has marked a qcow2 bitmap as in use | Open |

**Why the others stay.** libvirt starts QEMU with `-incoming defer`, and passes it the save's descriptor after the disks are open. The unprivileged agent can see the descriptors of neither.
So restoring the older and the newer of two saves gives it the same command line and the same handshake, and it must answer both alike. With a bitmap, QEMU has written the image,
and NBD does not tell its writes from the guest's. Admitting either would bring back the loss of synced files.

The refusals lose nothing: each message names the `incoming` tag, and `TestLibvirtRestoresOnlyTheLastRun` restores with it.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
