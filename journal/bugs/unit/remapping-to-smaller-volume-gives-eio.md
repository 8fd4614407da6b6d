# A guest got the read error of another volume

Found by a model tester of the fixes to third-party units.

**How it showed.** A target remapped a LUN to a smaller volume without reporting it. A guest's read failed with EIO instead of waiting.

**Cause.** Only a GOOD status waited for the INQUIRY that confirms the designator, so the other volume's rejection passed for the unit's.

**Fix.** The rejection of a read waits too. That of a write does not, because no flush may overtake it; a rejected flush ends the session, and the next login checks the designator.

**Test.** `TestReadIsRejectedOnlyAfterALaterInquiry`, and the script `remapping_to_smaller_volume_gives_eio`.

**Cost.** One more round trip for a failed read.
