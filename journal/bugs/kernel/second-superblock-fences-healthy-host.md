# A second mount got a healthy host fenced

Found by a model tester of the recent fixes. A host that wrote a file through two mounts with different options never completed a recall,
and was fenced.

**Cause.** Two inodes of one client shared a layout. The second one's LAYOUTGET advanced the sequence number, so the first refused the
recall's.

**Fix.** A stock LAYOUTGET with an open or lock stateid first recalls the client's layout of the file. From cluster version 3,
`GetLayout.ExpectedLayout` makes the state machine refuse to extend any layout but the presented one, so each layout belongs to one inode.

**Test.** `TestSuperblocksDoNotShareALayout`.

**Cost.** Alternating I/O through two mounts costs a recall each time. The kernel's side is inferred, not traced.
