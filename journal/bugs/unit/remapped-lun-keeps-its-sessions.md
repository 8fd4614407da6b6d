# A host's session outlived the remapping of its LUN

Known from the code, since [the leader verifies third-party units](server-uses-wrong-third-party-disk.md). A model tester of the fixes then showed it on Linux LIO, where a guest
read and overwrote another volume long after the leader had suspended the unit.

**Cause.** A read that got the unit attention REPORTED LUNS DATA HAS CHANGED was repeated on the same session, and only a login compares the designator.

**Fix.** That report ends a session that has registered or written. That was not enough on LIO, so a leader that finds the wrong disk also ends each host's session, by logging in as that host.

**Test.** `TestPossibleLossOfCachedWritesEndsTheSession`, and the script `kernel/remapped_lio_lun_loses_flushed_write`.

**Cost, and remaining.** Any change of a target's LUNs costs a new login. No initiator can stop the commands that were already in flight. A remapping that the target does not report has [its own entry](unreported-remapping-reaches-other-volume.md).
