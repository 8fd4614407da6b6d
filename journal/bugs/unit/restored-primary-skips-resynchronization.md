# A former primary took its promoted peer for unchanged

Found by a model tester of the third table. It was a regression of [that fix](stream-reset-destroys-intact-copy.md), and in no release.

**How it showed.** A restore continued from a paused former primary. Its peer returned and counted as in sync after 12 KiB. A failover then showed the abandoned writes, or another image's data.

**Cause.** The deleted change tracking had also reset the map of changed regions. So a process that had resigned kept trusting it.

**Fix.** A resignation discards the map.

**Cost.** None beyond the earlier release's: such a pair compares all data.

**Test.** `TestResignedPrimaryComparesAllOfAPromotedPeer`. `TestInterruptedResynchronizationContinuesOnlyOnTheSameDisk` no longer makes its primary resign, which an interruption never does.
