# A second mount read freed blocks

Found by a model tester of the recent fixes. A host read an image through two mounts with different options. After a trim, one of them read
another image's data.

**Cause.** Two inodes of one client shared a layout. A recall reached one, whose answer released the layout, and the other kept its extents.

**Fix.** A stock LAYOUTGET with an open or lock stateid first recalls the client's layout of the file. From cluster version 3,
`GetLayout.ExpectedLayout` makes the state machine refuse to extend any layout but the presented one, so each layout belongs to one inode.

**Test.** `TestSuperblocksDoNotShareALayout`.

**Cost.** Alternating I/O through two mounts costs a recall each time. The kernel's side is inferred, not traced.
