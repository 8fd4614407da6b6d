# Reads of holes starved a recall

A model tester of the fixes found this regression of [an earlier fix](../client/host-with-only-holes-reads-stale-hole.md). A busy reader's host was fenced after 10 s.

**Cause.** A recall waits until no call runs, and each reply let more reads start their confirmation. Reads past the end could do the same with their size check.

**Fix.** Neither starts while a recall is pending.

**Tests.** `TestReadsWaitForAPendingRecallInsteadOfACall`, and the script `hole_reads_starve_recall`.

**Cost.** None.
