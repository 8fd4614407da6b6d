# Suspected faults of the units

Model testers listed these without a reproduction.

| Suspicion | Result | Test |
|---|---|---|
| A bad `state` file prevents every start | Real. The file now holds the state twice. `state.spare` was rejected as the fallback: it lacks the last change, which may be a fence or a gap | `TestUnitStartsWithAFlippedBitInItsState` |
| A bad index header or head slot prevents every start | Real; see `bugs/unit/corrupt-record-header-disables-unit.md`. An unmirrored unit with an unreadable slot at the end of its log still refuses, since a saved record may be there | `TestFlippedBitInTheIndexHeaderDoesNotPreventOpen` |
| A unit that restarts daily never scrubs | Real; the schedule is stored | `TestRestartDoesNotPostponeAScrub` |
| Read errors pin segments | Real; they are retried | `TestSegmentIsUnpinnedAfterAReadError` |
| A slow or full replica stays in service, and `status` is silent | `status` now warns. Neither is evicted, because that would trade a copy of every saved write for speed or space | `TestWatchdogReportsOnlyLongAccesses` |
| A promoted secondary that boots empty gives EIO beside the intact former primary | Guests now wait. Returning to the former primary needs proof that nothing was saved since, which only the missing disk has; see `mirror-promotion.md` | |
| A repair accepts a stale copy after a lost index write, in about 1 of 1,400 such cases | Open, and not reproduced. It needs a disk that drops a flushed write. Refusing every corrected entry would lose blocks after one flipped bit | |
| Trims and zeroings fail on a full disk | Of 12 on a full ext4, the two that split a sector of a rejected write gave `ENOSPC`. The rest of that sector has to be saved first, in an unallocated block. Guests send whole sectors. A truncation of an ordinary file waits for rejected writes too; that was not run | |
