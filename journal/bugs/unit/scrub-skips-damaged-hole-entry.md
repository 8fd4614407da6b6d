# A scrub did not repair a hole of the secondary

**Found by** a model tester of the units.

**Symptom.** The secondary's damaged entry of a hole survived every scrub, and gave EIO after a promotion.

**Cause.** A scrub skipped the primary's holes. Its timer also began anew at each start, so a unit that restarted daily never scrubbed.

**Fix.** A scrub sends each hole as a deallocation, under the range lock. The state file keeps its time and its progress.

**Test.** `TestScrubRepairsAHoleOfTheSecondary`, `TestRestartDoesNotPostponeAScrub`.

**Cost.** One message per hole, and one write of the state file per minute of scrubbing.
