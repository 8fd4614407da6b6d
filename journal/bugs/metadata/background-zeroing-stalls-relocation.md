# The zeroing of a deleted image stalled other guests on a third-party unit

Found by a model tester of the operator's tools.

**How it showed.** A target zeroed 100 MiB/s. While a deleted image of 12 GiB was zeroed, another guest stalled for 19 s per batch of its relocation, and per discard.

**Cause.** A batch queued 1 GiB on the leader's only data session, and held the lock of the reuse log until that was done.

**Fix.** From cluster version 5 on, the zeroing [unlocks the log first](../restore/restore-undoes-last-truncation.md). A third-party unit gets 8 MiB of it at a time.
The longest stall is now 0.5 s.

**Test.** The script `background_zeroing_stalls_relocation`, also with `--discard` and `--kill`.

**Cost.** Such a unit zeroes at most 8 MiB per round trip.
