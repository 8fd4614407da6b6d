# The check of an NBD restore can be wrong in both directions

Found by a model tester of the fixes. It is **still open**. [The check](bug-restored-guest-overwrites-later-saved-files.md) compares wall clocks, and refuses when in doubt.

| Script | Trigger | Effect |
|---|---|---|
| `clock_step_admits_outdated_save` | The leader's clock is slow during a later run | An outdated save is restored, as every one was before the check |
| `current_save_is_refused --clock`, `--host-clock` | A step of the leader's or the host's clock | A current save is refused |
| `--no-hook`, `--bypass-cache` | The save is not found: libvirt lacks the hook, or the save is below 1 MiB | The same |
| `--bitmap` | A restore that never ran has marked a qcow2 bitmap as in use | The same |

The refusals are new with the check. They lose nothing: each message now names the `incoming` tag, and `TestLibvirtRestoresOnlyTheLastRun` restores with it.
Admitting those saves would bring back the loss of synced files, which is worse.

**Why no counter replaces the clocks.** It would have to be inside the save. QEMU saves nothing of an NBD connection, and a hook cannot change the XML at a start.
A monotonic clock does not span reboots or hosts, which saves do. No fix was built.
