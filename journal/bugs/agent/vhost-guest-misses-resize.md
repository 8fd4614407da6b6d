# A vhost-user guest misses a resize during its save (partly open)

Found by a model tester of the connectors. An image grew while its guest was saved, or paused before a migration. The guest kept the old size until the next resize or its reboot. No data is lost.

**Cause.** The new QEMU reads the new size at its start, so no change is announced, and the guest's memory has the old one.

| Attempt | Result |
|---|---|
| Announce a change whenever rings start | Built, with no effect: QEMU 7.2 interrupts the guest only if the size differs from the one that it has read |
| Report another size first | Rejected: after every migration, a guest could act on a false size |
| Give the new QEMU the size that its source knew | The fix |

**Fix.** A holder's agent tells the servers each size that QEMU reads (`RecordGuestSize`). A QEMU that continues the guest reads that size until its rings start, and is then told the present one.
The guest so never sees a size that it has not had. A record that lags only gives the next QEMU an earlier size until that start. An announcement that QEMU has ignored, because a stop overtook it, is repeated at the next start.

**Test.** `TestStoppedVhostUserGuestSeesAResizeAtItsResume` in `test/agent`, and the script `vhost_guest_misses_resize`.

**Cost.** One stored field, one command and two procedures at cluster version 6. A log entry for each connection of a vhost-user disk, and for each resize.

**Still open** (`--shared`): a shared or read-only disk has no attachment and any number of guests, so the servers have no record to keep a guest's size in.
QEMU reads the size before it loads the guest's memory, so that cannot carry it either.
