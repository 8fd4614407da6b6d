# Erased target refuses storage migration

A model tester found it in 0.4.0.

**Trigger.** A storage migration fails, and a tool then zeroes or formats its target.

**Symptom.** The retry is refused, and the error names no remedy.

**Cause.** The tool's take marks the first attempt's guest as outdated, and every disk of an announced migration is opened as possibly incoming.

**Fix.** If libvirt has announced a migration, and an NBD disk's image has no member of that guest, the agent opens it as for a booting guest.
The mark protects against saved memory, which such a QEMU does not load. A source that has really lost the image fails its last flush, and with it the migration.

**Cost.** A second open in that case. A vhost-user disk, whose source sends no flush, is still refused.

**Test.** The script `erased_target_refuses_storage_migration`.
