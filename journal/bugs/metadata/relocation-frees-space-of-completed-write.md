# A relocation freed the space of a completed write

A model tester of recorded histories found it. A relocation got a paused host fenced, another guest filled the pool, and the first guest's flush got
`ENOSPC`.

**Cause.** A relocation freed the file's orphans, because they would have kept it on its old unit.

**Fix.** From cluster version 3, its last step gives them new storage. They need no copy, since the replay writes them again. Moving them with the
first batch was rejected: an abandoned relocation must leave nothing on its destination.

**Test.** `TestRelocationKeepsTheSpaceOfAnOrphan`.

**Cost.** None.
