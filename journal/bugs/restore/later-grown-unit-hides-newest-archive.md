# Beside an outdated archive, a restore missed that of a later unit which had grown

Found by a model tester, from the code.

**Symptom.** The only unit was removed and kept running. A third-party unit followed, and grew. The restore replayed the removed unit's archive, and advised `--lost-unit` for the other.

**Cause.** The scan for labels ran only while no archive was readable.

**Fix.** It runs for every disk that the newest state does not name.

**Cost.** The scan of such a disk, if it has grown.

**Test.** The script `later_grown_unit_hides_newest_archive`.
