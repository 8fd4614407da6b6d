# A repair from an outdated secondary returns wrong bytes (partly open)

Found by a model tester of the third table. In each case the secondary has missed the block's last change.

| Damage on the primary | Result | State |
|---|---|---|
| `index` sectors were zeroed before the upgrade (`--first-write`) | One block in 4,096 read as zeros, because its tag has one set bit | Fixed |
| The disk dropped a flushed `index` write of a deallocation before the upgrade | The freed data returns, also in another image | Open; 0.3.0~pre3 gives `EIO` |
| `index` and `tags` are both zeroed (`--two-tables`) | The blocks read as zeros | Open, as in every release |

**Cause.** A zeroed value is also that of a hole.

**Fix.** A flipped bit is assumed only in the sole damaged entry of a region. `TestNeighboringTagsWithOneBitAreNotTakenForFlippedHoles` shows it.

**Cost.** Two flips in one region, from before the upgrade, need a peer that is in sync.

**Why the others stay.** Each has the same bytes as a likelier fault whose repair needs the opposite answer: an unreadable `tags` sector, and [one outdated sector of the copies](bug-damaged-copy-of-hole-gives-eio.md).
Left to try: a tag other than 0 for a deallocated block, and [the peer's flush counter](bug-offline-upgrade-destroys-intact-copy.md).

**Test.** The script, as an expected failure.
