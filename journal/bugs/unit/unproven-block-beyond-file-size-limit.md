# A secondary could not save an unproven block beyond 16 TiB

A lead of a model tester of the units, not reproduced on a cluster. It was in no release.

**Cause.** `unproven-blocks` had each block at its offset in the unit, and ext4 refuses offsets from 16 TiB. The secondary would keep its copy and stay out of sync.

**Fix.** Each further TiB has its own file.

**Test.** `TestUnprovenCopyBeyondTheFileSizeLimitIsSaved`.
