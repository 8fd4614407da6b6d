# One damaged table made holes unreadable on both replicas

Found by a model tester of the third table. It was a regression of [that fix](stream-reset-destroys-intact-copy.md), and in no release.

**How it showed.** After a flipped bit or an outdated sector in `copies.v1`, or a scrambled `index` sector from before the upgrade, zeroed blocks gave `EIO`.

**Cause.** Two zeroed sectors also look like a hole, so `index` and `tags` never outvoted a copy, not even together with the peer.

**Fix.** They outvote a copy that is one bit from a hole. A peer's zeros are accepted if the other value is beyond the log, or with [a proof that the peer is current](offline-upgrade-destroys-intact-copy.md).
Accepting them without one [returned zeros for saved blocks](repair-returns-deleted-images-data.md).

**Rejected.** A tag other than 0 for a deallocated block would separate the two, but changes the format of `tags`.

A [later fix](damaged-copy-of-hole-needs-proof.md) removes the need for a proof after a scrambled sector.

**Test.** `TestHoleSurvivesADamagedCopy`.
