# Deterministic simulation

## Problem

The promises fail in interleavings that real processes reach too rarely: a command that waits in a queue
across a promotion, or a crash between two steps of a fence.

## Design

The fence driver was first planned as a state machine that returns its next action. That would have made the
shipped protocol hard to read for the simulator's sake. Instead the simulator runs blocking code as
coroutines (`iter.Pull`), one at a time, so the driver is straight-line code over two small interfaces.

Faults are drawn after steps, not at times, so busy protocols get more of them. Uniform faults were not enough:

| Situation | Uniform faults | After the change | Change |
|---|---|---|---|
| queued command aborted | 23 in 1,500 seeds | 1,383 in 5,000 | a stalled command makes a fault of its sender likely; the operator fences live hosts |
| first seed that catches an unconfirmed read of a hole | 504, and 762 after a first attempt (skewed blocks, late recalls) | 54 | hosts read their cached holes again |

## What it found

1. **A login to a deposed primary settled nothing** (1 seed in 5,000). A host had a write queued on the new
   primary, lost its session, and logged in again at the old primary, which accepted. The host took the write as
   settled and returned the layout, and the write landed inside the next holder's range. The real unit had the
   same fault. A login now passes a mirror barrier.
2. **No leader, for good, with one bad disk** (3 seeds in 1,500). A server recovering from a power loss was demoted to
   a learner. If one of the two remaining voters then came back old, nobody could be elected. Recovery no longer demotes.

Three other failures were mistakes of the simulation: a wiped replica without an identity check, zeroing that
blocked the unit's polling, and a checker that ignored writes on a primary between its deposal and its peer's promotion.

Once runs continued from a restore, 15 seeds of 100,000 read a write that the checker did not know. Each write had begun in the last event before the
restore, and so at the same virtual time. A comparison with `<` took it for a write of the new history, which the model host then repeated there, while the checker had
dropped it with the old one. Only the shared file showed it, since an image's old attachment is refused. The real client compares history ids, not times.
Two more seeds found that [a candidate's open did not wait for a fence](image-ownership.md).

It missed one. The model unit returned the shared `scsi.ErrReservationConflict` value, and the real initiator a
new error with that status, so the driver's `errors.Is` held only in the model. A test on real processes found the hung fence.

## Result

`go test ./test/simulation -v -timeout 0 -run TestSeeds -seeds 100000` with `GOGC=600`, on an 8-core AMD EPYC VM:
all seeds pass, in 1,110 s. They made 1.78 billion steps, with 417,272 elections, 244,574 fences after a recall timeout, 31,721 aborted
queued commands, 114,642 promotions, 12,186 wiped replicas, 47,214 old or empty server disks and 14.5 million verified reads.
Seeds 100,001 to 200,000 also pass, on a later commit.

With one protection removed from the shipped code, of 300 seeds 36 fail without `fence-before-reissue`, 269 without
`bar-older-attachments` and 297 without `zero-before-reuse`. None fails without the unit's `retire-preempted-key`,
because the hosts' register-then-confirm is a second, independent defence; removing that one from the host model fails at seed 6.
