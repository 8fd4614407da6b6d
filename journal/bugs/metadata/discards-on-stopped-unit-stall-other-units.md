# Discards on a stopped unit stall their host's other images

A model tester of the fixes found it. While 260 images of one host discarded data on a dead unit, that host's first writes on other units waited. With 200 they did not.

**Cause.** By the code, the wait for a discard's record gives no delay status, so each image keeps a slot of the host's session.
Release 0.3.0~pre4 waits only in a cluster that has had a backup.

**Why it was open.** No fix was attempted. The wait keeps a restore from undoing the discard, which is the worse bug. `unit remove` ends it.

**Test.** The script.

**Fix.** Since 0.4.0, a discard waits for [the archive](../../decisions/metadata-archive.md), which any of three units can store, and not for a record on its own unit.
