# One limit for extents and layers

**Problem.** The leader allocates a unit's extents, and the primary allocates the pool of its layers. Each could take the unit's whole size, so plain use filled a file system of 1.25 times that size. Most bugs of a full disk then needed no mistake by the operator.

| Option | Result |
|---|---|
| A Raft command for each first overwrite | Exact, but it puts the servers on the path of every write after a snapshot. Not built |
| A replicated quota that the leader raises ahead of the pool | Exact, with few commands. But a write that reaches the quota must wait inside the unit, where it delays its session, and stalls without a leader. Not built |
| The unit counts the blocks of its store | No messages. But a store cannot see an allocated range without data, which must stay writable. Not built |
| Each side stops at the last known size of the other | Chosen |

**Design.** The pool's limit is the unit's space without extents. The leader sends it with each reconciliation, so a new primary has it before its first write, and again when the status shows a limit that is too low, or too high by 1/16 of the free space.
The status also has the pool's size. When that differs from the recorded one by 1/16 of the free space, or after 10 s, the leader measures and records it. So an empty unit causes no traffic, and a nearly full one at most one request and one Raft command in 0.2 s.

The status only triggers the measurement. Recording its value would let an old status undo what a cleanup has just recorded.

**What remains inexact.** Both sides can take the same last free bytes within about 0.4 s. Map pages may pass the limit, because a discard needs them. The file system's further 25% covers both.
After extents are freed on a full unit, first overwrites fail for up to 0.4 s more.
