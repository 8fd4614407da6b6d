# A vhost-user guest missed a resize during its save

Found by a model tester of the connectors. An image grew while its guest was saved, or paused before a migration. The guest kept the old size until the next resize or its reboot. No data is lost.

**Cause.** The new QEMU reads the new size at its start, so no change is announced, and the guest's memory has the old one.

| Attempt | Result |
|---|---|
| Announce a change whenever rings start | No effect by itself: QEMU 7.2 interrupts the guest only if the size differs from the one that it has read |
| Give the new QEMU the size that its source knew | Release 0.3.0 did, with two stored fields, a command, two procedures and a log entry at each start. It caused [two](stale-guest-size-hides-partition.md) [bugs](resumed-source-misses-resize.md), and a shared or read-only disk has no attachment to keep a size for |
| Give the new QEMU a false size until its rings start | Rejected: a driver that probes the disk after a migration would read it |
| **Announce at each start, and answer the first announcement to a QEMU with `-incoming` with one more sector, then with the true size** | The fix. It needs no state |

**Cost.** The correction is already queued when QEMU gets the false size, but a guest could read between the two. The false size is the larger one, so no valid request fails, and a request for the extra sector gets an I/O error.
In 100 live migrations of a Linux guest under TCG, on a busy machine, the guest read the size 100 times and always got the true one. KVM was not available.

**Test.** `TestStoppedVhostUserGuestSeesAResizeAtItsResume` in `test/agent`, `TestMigratedGuestGetsOneForcedResize` in `internal/vhostuser`, and the script `vhost_guest_misses_resize`, also with `--shared`.

A model tester saw both Go tests fail without the forced answer. If the rings stop or the agent dies before the correction, QEMU keeps the false size until their next start, which announces the true one (`TestForcedResizeIsCorrectedAtTheNextStart`).
