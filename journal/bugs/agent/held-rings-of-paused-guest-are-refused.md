# A paused guest's held rings were not confirmed

Found by a model tester of the fixes. A guest was paused while its agent was down, so QEMU restarted its rings and never stopped them. The agent restarted again during
its migration, and `virsh resume` killed the only copy.

**Cause.** Such rings count as stopped if they are unchanged since before the dirty log began. A session that [took them over](paused-migration-kills-only-copy.md) did not know that.

**Fix.** The held settings include the fingerprint of unchanged rings. The next session continues to confirm it if the rings still have it.

**Test.** `TestHeldRingsStayUnchangedOnlyWithoutALogGap`, and the script `held_rings_of_paused_guest_are_refused`.

**Cost.** None.
