# A write layout that is never used drops another host's unsynced write

Known from the code or the design, and reproduced by a model.

**Symptom.** A Go client has a rejected write to an ordinary file. Another host gets a write layout there, and returns it without a write. The first host's sync gives `ErrDataLost`. The script does not cover an interrupted write or a rejected zeroing.

**Cause.** The grant removes its range from the first host's claim, because the servers do not see which blocks a layout's holder writes.

**Fix.** [Ordinary files write through](../../decisions/write-through-files.md), so no completed write needs a replay.

**Test.** `TestWriteAccessOfAnotherHostDropsNoCompletedWrite` and `TestCompletedWriteToAnOrdinaryFileNeedsNoReplay`, which replace the script.
