# A full secondary could not receive holes

A model tester found it in 0.4.0.

**Trigger.** A `ring` secondary's disk fills, and guests then write regions that it has never had.

**Symptom.** It never rejoined, even after every image was deleted.

**Cause.** The catch-up sends all holes before any data, in address order. One in a new region needs pages of the table for its change number, so the stream failed before the holes that would free space.

**Fix.** Until the first numbered record of a stream, the secondary applies only the holes in which it has data. The pass that follows sends every hole again, so it gets all change numbers. A primary of 0.4.0 sends in the same order.

**Rejected.** Dropping such a hole for good would hide it from a later catch-up of an older disk. A list of the secondary's data on the primary would cost time in proportion to the unit, not to the changes.

**Cost.** One lookup in memory for each of those holes.

**Test.** `TestCatchUpSendsHolesThatNeedSpaceAfterThoseThatFreeIt`, and the script `full_secondary_cannot_receive_holes`.
