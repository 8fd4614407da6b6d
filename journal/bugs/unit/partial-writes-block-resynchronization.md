# Sector writes to a corrupt block ended every resynchronization

**Found by** a model tester of the units.

**Symptom.** 279 streams ended in 60 s while a guest rewrote one sector of a block that was corrupt on the secondary.

**Cause.** The secondary cannot apply part of a corrupt block, and ended the stream before the comparison reached that block.

**Fix.** Until it has caught up, the secondary invalidates the block, applies the rest of the change, and names the block in its next flush reply. The
primary copies it before it finishes.

**Test.** `TestPartialWriteToACorruptBlockDoesNotEndAResynchronization`.

**Cost.** None.
