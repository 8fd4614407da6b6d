# Two flipped tags from before the upgrade destroy intact copies (open)

Found by a model tester of the fixes. It is a regression, and a case of [the offline upgrade's loss](bug-offline-upgrade-destroys-intact-copy.md), whose next step applies too.

**Cause.** A flip is assumed only in a region's sole damaged entry. Assuming more [returned zeros for saved blocks](bug-repair-returns-deleted-images-data.md), which is worse than `EIO`.

**Test.** The script, as an expected failure.
