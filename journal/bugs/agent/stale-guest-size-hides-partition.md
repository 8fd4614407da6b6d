# An outdated guest size hid a partition

Found by a model tester of the agent's fixes. A vhost-user guest migrated to an agent of an earlier release, its image grew, and it migrated back. A driver that loaded then read the first size, and dropped a partition beyond it.

**Cause.** [The recorded size](vhost-guest-misses-resize.md) outlasted a holder that never replaces it. Only a boot cleared it.

**Fix.** A size passes only to the next holder. Each take moves it to `PreviousGuestSize`, where a restore finds it after its open. Without a record, QEMU reads the present size.

**Test.** A test of the metadata and a script, both deleted with the recorded size.

**Cost.** One more stored field at cluster version 6. A guest that comes from an earlier release's agent misses a resize during its save, as it did there.

Release 0.4.0 [records no size](vhost-guest-misses-resize.md), and has none of this code.
