# The current save of an unwritten NBD disk was refused

Found by a model tester of the fixes, as three regressions of [the reported runs](copied-save-overwrites-later-files.md).

| Trigger | Cause | Fix |
|---|---|---|
| A revoked guest attempts a write after its successor's save | The agent dates a write at its submission, and the last writer's report replaced the successor's | Open. Bounding that write by the successor's start [lost data](lagging-successor-admits-outdated-save.md) |
| `--move`: `image move` precedes the saved QEMU's exit | The run of a yielded attachment was dropped | It counts if it has no write and is newer than the last writer. It then took the image at its open, so nobody has written since |
| `--reboot`: the agent stops in order before that exit, and the host reboots | The times were only in the runtime directory | The marker of the final sync has them. Every release deletes that marker before it accepts a write |

**Test.** `TestBarredGuestOutdatesNoSaveOfAnUnwrittenImage`, `TestCurrentNBDSaveIsRestoredAfterAnOrderlyReboot`, and the script `unwritten_disk_refuses_current_save`.

**Cost.** None.

Forgetting a write that has failed for the revocation was rejected too: a part of it may have landed before the fence.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
