# An upgrade after a crash erases the secondary's intact copy (open)

Found by a model tester.

**Symptom.** An in-sync `log` pair of 0.4.0 crashed during a flush and started with this release. A block was corrupt on the primary, and the comparison invalidated the secondary's current copy.
The same happened when the secondary of an upgraded pair returned with an old disk. Release 0.4.0 repairs the block in both cases.

**Cause.** A CRC is proof only for a peer that has the primary's flush counter, so one unanswered flush removes the proof for every block of the unit.

**Test.** The script `upgrade_after_crash_erases_intact_copy`, as an expected failure.
