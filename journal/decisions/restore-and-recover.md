# A restore that keeps the newest copy, and `fencefs recover`

## Problem

Drills on release 0.2.0 lost data through the commands for a bad day:

- After `backup` and `image relocate`, the restore saw only that the old blocks had been zeroed. The image read as zeros.
- It needed both replicas of a pair, and used the last primary even if that was empty.
- It could read a reuse log only over iSCSI, and so only after raising the unit's term. A refusal locked out intact servers.
- One guest's discards wrapped a 2 GiB unit's log in 45 s.
- A relocation moved the home unit first, and waited without limit for its destination with the image blocked.

## Following a relocation

| Option | Outcome |
|---|---|
| Refuse any backup that is older than a relocation | Safe, but a drain would leave no usable backup |
| Record "source to target" on the source, and follow chains | A drained unit is removed, and its records with it |
| Record the file, its range and both locations on both units | Chosen. The target's record suffices. The source's record shows that a target is missing |

The record precedes the Raft commit, so it cannot say whether the commit happened. Holding the file until a third step has recorded
that would make it depend on both units across a change of leader. Instead the record has a checksum of the copy: only the copy that
the file kept can have changed.

That was the whole first design, and tests found it wrong four times:

| Found by | Counterexample | Change |
|---|---|---|
| The model in `restore_test.go`, case 48 | The move is abandoned, the guest writes the source, and the source is lost. The unchanged target looks committed | A commit record after the commit. Without one, the image is named |
| The same, case 5,614 | An undecided move is followed by an abandoned one, whose target was taken as newest | A move's record also proves where the file was before it |
| The simulation, 5 seeds of 1,500 | An abandoned move's record is counted only after a later backup, and looks newer than that | The metadata numbers relocations |
| A test with a reverted server | That number was compared together with the term, and the reverted server had won a later term | The number alone decides |

Where both copies are partly zeroed and no commit is recorded, the restore cannot tell, and asks for a flag.

A zeroing record is now durable before the zeroing. Otherwise a source that was zeroed without a record would pass for the file's data.
That order deadlocked on a full disk, where only the zeroing makes room for the record, so there the old order applies.

## A source with a full disk

A full source accepts no record, and must still be relieved. With the target lost as well, a restore took the source's stale or zeroed blocks for the image.

| Option | Why not |
|---|---|
| Refuse the relocation | It is the documented way out of a full disk. Chosen only for third-party units, which have no other storage |
| Allocate blocks of the ring in advance | Zeroing uses them up while guests take the freed space, and an upgraded unit that is already full has none |
| Record the move on the other units | There may be none |
| Ask for a flag whenever a unit is absent | The usual target was added after the backup, so the restore does not know that it is absent |
| Store the latest relocation number per target in the unit's `state`, whose space is reserved | Chosen |

That is bounded, but names no file, so the restore names every image that may have been on the source. It asks for nothing if a readable log has that relocation.

Letting the model omit the source's record failed after 7,914 cases: an abandoned move again hid the unknown outcome of an earlier one. A leader that fails between
the two records has the same effect. Such an image is now named.

## Keeping a backup for a day

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A zeroing number for every block | Exact for any age, but the reserved space of an existing 16 TiB unit is one byte per block |
| Compacting the ring | The leader would hold up to 250 million ranges |
| Recording only the first zeroing after each backup | Unsafe for the state of an old server disk, which no backup announced |
| Only a rate limit | A guest that cycles through the last free megabytes of a 2 GiB unit would wait 90 s per cycle |
| A rate limit after each backup, and open records | Chosen |

An open record stays in force for later zeroings of its ranges, and the metadata counts the open ones, so any state knows where to start
reading. 1,100 discards of one block on a full 1 GiB unit then take under half of its 1,020 records, with no wait. A guest that keeps freeing
different blocks of a nearly full unit still meets the limit. Units below 1 GiB are exempt: they would wait for many minutes.

## Reading before changing

The control API now reads a replica's own store, in any role and without a key. So the restore makes its whole plan on a copy, refuses if it
must, switches the units to the new history, and makes the plan again. A third-party target has no such API. There the restore
registers a key that displaces nothing, and removes it afterwards.

A secondary's flush counter can run ahead of its data during a resynchronization, so a replica now stores whether one is unfinished.
A unit that is given up is removed from the metadata, not quarantined: a leader would zero it on its return.

## `recover`

It takes only the steps whose loss it has printed. After it has restored a quorum, the units' findings are new, so it stops and asks
for another run. `remove-replica` asks both replicas for a fresh status, because the in-sync flag describes a disk that may have been replaced.
