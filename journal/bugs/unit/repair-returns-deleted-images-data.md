# A repair from an outdated secondary returned wrong bytes

Found by a model tester of the third table. In each case the secondary had missed the block's last change.

| Damage on the primary | Result |
|---|---|
| `index` sectors were zeroed before the upgrade (`--first-write`) | One block in 4,096 read as zeros, because its tag has one set bit |
| The disk dropped a flushed `index` write of a deallocation before the upgrade | The freed data returned, also in another image |
| `index` and `tags` were both zeroed (`--two-tables`) | The blocks read as zeros |

**Cause.** A zeroed value is also that of a hole. The last two cases have the same bytes as likelier faults whose repair needs the opposite answer: an unreadable `tags` sector, and [one outdated sector of the copies](damaged-copy-of-hole-gives-eio.md).

**Fix.** A flipped bit is assumed only in the sole damaged entry of a region. A zeroed value, or a copy that names data, is overruled only with [a proof that the peer is current](offline-upgrade-destroys-intact-copy.md).

**Cost.** Without one, those likelier faults give `EIO` too.

**Test.** `TestNeighboringTagsWithOneBitAreNotTakenForFlippedHoles`, `TestDamagedEntryMatchesOnlyItsLastVersion`, and the script with each flag.
