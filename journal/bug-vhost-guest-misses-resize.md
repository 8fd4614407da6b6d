# A vhost-user guest misses a resize during its save (open)

Found by a model tester of the connectors. An image grew while its guest was saved, or paused before a migration. The guest kept the old size until the next resize or its reboot. No data is lost.

**Cause.** The new QEMU reads the new size at its start, so no change is announced, and the guest's memory has the old one.

| Attempt | Result |
|---|---|
| Announce a change whenever rings start | Built, with no effect: QEMU 7.2 interrupts the guest only if the size differs from the one that it has read |
| Report another size first | Rejected: after every migration, a guest could act on a false size |
| Give the new QEMU the size that its source knew | Not built. It should work, but the stop record, the handoff and three procedures must carry that size |

**Test.** The script `vhost_guest_misses_resize`, as an expected failure.
