# A current vhost-user save got I/O errors (partly open)

Found by a model tester of the agent's fixes. A guest was saved during a reboot or without its driver, or was reset between its restore and its resume. The restore succeeded, and every request failed until the next QEMU.

**Cause.** [An earlier fix](suspend-to-ram-admits-outdated-save.md) refused all new rings at a restore, because they identify no save.

**Fix.** The save's time identifies it. A vhost-user guest now reports its run as an NBD guest does, and a restore first opens with the time of its save. If the servers admit that, new rings may start.
If not, it opens as before. A restored guest that has passed neither check reports no run, so a new save of it does not become current.

Admitting new rings after a stop that was a reset was rejected: a later run that shuts down in order ends with one too.

**Test.** `TestCurrentVhostUserSaveStartsWithNewRings` and `TestNewRingsAdmitNoOutdatedVhostUserSave` in `test/agent`, and the scripts `current_vhost_save_gets_io_errors` and `vhost_save_without_rings_is_refused`.

**Cost.** A log entry at the end of each vhost-user disk, and a page of the runtime directory.

**What remains.** New rings are refused if the agent cannot date the save (`undated_vhost_save_gets_io_errors`, an expected failure).
An outdated save with new rings passes [where an NBD save would](copied-save-overwrites-later-files.md): also if its guest continued to write under an earlier release's agent,
which reports no run, or if an outdated guest was saved again before the end of the last writer, or of an NBD guest that wrote nothing.
A vhost-user guest that has not written [reports no run](resaved-guest-overwrites-later-files.md).

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
