# A rejected write overwrote the flushed write that had replaced it

A model tester of the recent fixes found it. A write of over 1 MiB replaced a rejected one, and a fence interrupted it. After the flush, the image had the rejected data.

**Cause.** [The repetition skips the saved prefix](interrupted-write-takes-effect-twice.md), and only the last attempt removed the records in its range.

**Fix.** Each attempt removes the records under the bytes that it has saved.

**Test.** `TestSavedPrefixOfAWriteReplacesRejectedRecords`, and the script `rejected_write_overwrites_resumed_write`.
