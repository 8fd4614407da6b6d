# Two flipped tags from before the upgrade destroyed intact copies

Found by a model tester of the fixes. It was a regression.

**Cause.** A flip is assumed only in a region's sole damaged entry. Assuming more [returned zeros for saved blocks](repair-returns-deleted-images-data.md), which is worse than `EIO`.

**Fix.** [That of the offline upgrade](offline-upgrade-destroys-intact-copy.md), which needs no assumption about the damage.

**Test.** `TestNeighboringEntriesWithFlippedBitsAreRepairable`, and the script.
