# A host's session outlived the remapping of its LUN

Known from the code, since [the leader verifies third-party units](bug-server-uses-wrong-third-party-disk.md). It was not tried on a real target.

**Cause.** A read that got the unit attention REPORTED LUNS DATA HAS CHANGED was repeated on the same session, and only a login compares the designator.

**Fix.** That report ends a session that has registered or written.

**Test.** `TestPossibleLossOfCachedWritesEndsTheSession`.

**Cost, and remaining.** Any change of a target's LUNs costs a new login. No initiator can stop the commands that were already in flight, or learn of a remapping that the target does not report.
