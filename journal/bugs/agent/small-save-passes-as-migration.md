# The restore of a small save passed as a concurrent migration

A model found it in a run of the tests with libvirt 12.8.

**Symptom.** While another hook refused a migration of the domain to the same host, the restore of a save under 1 MiB joined the running guest.

**Cause.** The migration's announcement replaced that of the restore. The start hook corrects that only if it finds the save open, and libvirt 12 has closed a small one by then.

**Fix.** An announced restore lasts until the next start.

**Cost.** After a restore that libvirt announced and never started, the next migration of that domain to that host is refused once.

**Test.** `TestOnlyAStartThatLibvirtReportsAsAMigrationMayJoinAGuest` has the hook's events in that order. The fix has not run with libvirt 12.
