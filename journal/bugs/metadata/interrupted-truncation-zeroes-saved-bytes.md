# An interrupted truncation zeroed saved bytes

A model tester of the servers found it. After a leader crash in a truncation, the file had its old size, and zeros in the middle.

**Cause.** The leader zeroed the rest of the new last block, and freed extents in steps, before it logged the size.

**Fix.** From cluster version 3, the entry that reduces the size comes first. It frees one step, and marks the file as truncating if more is left. The
mark refuses grants, writes and growth until the leader, or the next one, has zeroed and freed the rest. The state machine now also decides whether a
SETATTR shrinks, which the leader used to do before its proposal.

**Tests.** `TestTruncationThatIsNotLoggedChangesNothing` and `TestNextLeaderFinishesALoggedTruncation`.

**Cost.** One more log entry for a size inside a block. A new leader scans the files once, in the background. Such a truncation waits for its unit
after it has taken effect.

**Rejected.** Zeroing only at the next growth: a native client keeps its write layout across its own truncation, so the server could not tell the old
bytes from its new appends. Reducing the size with each step: a crash would leave a size that nobody asked for.
