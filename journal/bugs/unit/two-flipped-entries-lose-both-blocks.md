# Two flipped table entries of one region lost both blocks

**Found by** a model tester, once, with bit flips on one replica.

**Symptom.** Two blocks gave `EIO` on both replicas. Nine minutes of flips alone did not repeat it. With connection resets too, one of three runs did, and
both blocks were in one 2 MiB region.

**Cause.** After a reset, a recently written region counts as changed, so only a checksum can prove the secondary's copy. A flipped entry was corrected only if
it was the sole damaged one of its page, to exclude a lost write of that page.

**Fix.** Entries are corrected if each damaged one of the page is one bit from a valid entry. A lost write of several entries is less likely to look like that
than a lost write of one.

**Test.** `TestNeighboringEntriesWithFlippedBitsAreRepairable`, since [a later fix](two-flipped-tags-destroy-intact-copy.md).

**Cost.** None.

**What remains.** Ten more minutes gave no guest error. The primary logged one lost block just after a reset. It may have been written while the stream was down, but that is unconfirmed.
