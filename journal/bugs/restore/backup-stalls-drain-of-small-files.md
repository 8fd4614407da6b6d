# After a backup, the drain of many small files takes hours

Found by a model tester of the operator's tools. Two units of 2 GiB held 1,200 tiny images. After a backup, a drain moved about 445 and then one every few minutes.

**Cause.** Each file's relocation takes two records of its target's reuse log, whatever its size. For a day after a backup, moves may use 7/16 of the ring at once,
and then half of it per day. That is about 220 files per GiB of the target. No data is at risk.

**Why it was open.** A higher share would let the ring wrap past a backup that is promised to stay usable for a day. A restore needs both records to find the newer copy.

**Left to try.** Put the moves of many files into one record, which holds 52. The drain would have to copy and commit files in groups.

**Test.** The script.

**Fix.** Since 0.4.0, [the archive](../../decisions/metadata-archive.md) has replaced the reuse log and its budget.
