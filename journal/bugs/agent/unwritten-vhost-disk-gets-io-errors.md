# A restored vhost-user disk that its guest had only read gets I/O errors

A model tester of the fixes found it. The guest was saved during a reboot, or reset before it resumed. Release 0.3.0~pre4 does not have it.

**Cause.** New rings identify no save, so the save must lie in a recorded run. A guest records none before its first write, since that [admitted an outdated save](resaved-guest-overwrites-later-files.md).

**Why it was open.** The old bug lost saved data, and this one loses none. No further fix was attempted.

**Test.** The script.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has fixed it: the hook identifies a managed save, whatever its rings.
