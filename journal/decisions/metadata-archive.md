# The metadata archive

## The problem

A restore had a backup and the units' reuse logs, and inferred the rest. It lost every later image and extent, and six known issues were gaps in that inference: relocations without a recorded commit,
discards on a full disk, forks after an old disk. The ring's budget caused five stalls. Each fix had added a record type or a special case. So the metadata now goes to the units, and a restore replays it.

## What the model changed

`test/models/archive` came first. It has a scenario that fails without each rule, and four rival rules that fail.

| First plan | What is wrong with it | Rule now |
|---|---|---|
| Archive committed entries | A revert can drop an entry that an archive has. The archive then forks, and a restore applies a discard that never happened | Archive only confirmed commands. An archive that is ahead of a leader is then always a real loss, so that leader stops |
| A restore needs a flag if a mark lies beyond the chain | Marks advance without the archive, so a healthy cluster needs the flag after two steps | Each unit's label has the position of its last zeroing, which every member had first |
| Take the longest of the archives and the backup | The backup of a reverted server is longer, and lacks saved writes | Only a leader's confirmed backup can replace an archive |
| A reply waits for the archive of the unit with the data | That needs an archive on every unit, and stalls with three | Any one member |
| One stamp before a zeroing | A disk copied during the batch passes for zeroed | A second stamp after it |

## Other choices

- **The position is part of the state,** and not Raft's index and hash. A snapshot or a backup then names its own position, and `internal/replication` did not change. Failed commands are not archived.
- **What a reply waits for is observed on the tables,** and not listed by command. A grant to a stock client commits extents, and a native one does not.
- **A new leader continues its predecessor's log,** from 16 MiB of commands that each server retains. A snapshot per term would put seconds before each failover's first write. The label has an offset near the end, so the leader reads about 1 MiB.
- **Two fixed areas,** and not an allocation per snapshot. An allocation needs zeroed space, a zeroing needs the archive, and a restore leaves no zeroed space.
- **The label is in the closed reuse log,** the only blocks with a fixed offset on an upgraded unit. Keeping one record per zeroing in that ring was the alternative: it would make a restore exact after the loss of all three archives, but keeps the ring's forks and gaps.
- **The zeroing history is bounded.** An exact map from blocks to their last zeroing has up to one row per extent, which would nearly double the metadata. Merging rows instead of dropping them turns a whole unit into holes within about an hour of discards at the target load.
  Both figures are estimates. A disk from before the history needs `--accept-data-loss`.
- **The writer appends on request.** Each flush raises a flush counter, which is logged, which would be archived, without end.

A `host remove` while no unit answers reaches no disk but the servers'. It fails with that reason, and is archived when a unit returns. If the servers are lost first, nothing can know of it.

## Wrong guesses

- The first version compared only the archive that the state's own areas named. A sole server on a disk from before a unit's first zeroing knew no area, took the unit for new, and zeroed it. A test found that by a race. Every label is now compared, by hash, once per session.
- Every reply first waited for the last change of any file. When all units rejected writes, one pending commit then stalled every grant and return, and a migration that should be refused waited instead. The wait is now per file.
- `image relocate` returned before its last batch was archived. No data was lost, since the source was intact, but the restore undid the move.
- An earlier backup used to restore a third-party unit on an old disk. An archive is always newer, so `--old-replica` now takes such a unit. For the same reason, `--discard-later-changes` exists.

## Cost

`go test ./test/scale -run '^$' -bench FirstWrite -benchtime 500x` times a 4 KiB write to a new extent and its sync. It ran on 32 AMD EPYC cores, alternately, three times each.
The three servers and six replicas share one ext4 disk or tmpfs, so each commit's six more flushes compete there. The figures are each run's median, and the worst 99th percentile, in ms.

| | 0.3.0 | Archive off | Archive on |
|---|---|---|---|
| Disk, one writer | 4.3, 4.3, 5.0; 6.6 | 4.1, 4.7, 4.8; 6.7 | 5.4, 6.9, 8.1; 17.4 |
| Disk, eight writers | 6.2, 6.4, 6.9; 9.0 | 6.2, 6.5, 7.1; 9.4 | 7.8, 9.4, 9.7; 16.1 |
| tmpfs, one writer | 2.5, 2.8, 3.0; 3.9 | 2.4, 3.3, 3.8; 5.5 | 3.2, 3.7, 3.8; 5.4 |
| tmpfs, eight writers | 3.4, 3.8, 4.2; 7.1 | 3.6, 3.9, 4.3; 9.0 | 4.7, 5.3, 5.5; 12.3 |

An overwrite involves no server, and is unchanged. The archive's flush follows the Raft commit, because only confirmed commands may be archived.

## What a model tester tried

The virtual-time cluster gained two operations. One erases all servers beside any other fault, and restores without a backup. The other grows the metadata until the archive does.
About 500 seeds drew mostly the first, and 200 more drew any operations. No saved write, image or rename was lost.
The first 300 proved less than they seemed to: with the replies' wait removed, 40 seeds still passed, because a healthy archive lags by a millisecond. The operation now first cuts the servers off from the units, and the third seed fails without the wait.
Real processes covered a rolling upgrade from 0.3.0, also of a full pool, and two restores on a full ext4 file system with either engine.
A stopped member delayed the other unit's first writes by 2.6 s at most, once.

| Found | How | Result |
|---|---|---|
| An area that grew on a full disk could not be written, and the zeroing that would free space waited for it. Even `image delete` did not end that | Reading: the last member was dropped only for a full pool | It is dropped for any lack of space |
| A zeroing replaced an unreadable label by one without a log, while the writer continued that log. The restore then found only an older archive, or none | Reading | The replacement names the writer's log |
| A unit that was added while every member was silent, and that the restore is not told of, is lost without a flag | Reading | Open. No disk that the restore reads can know of it |
| A unit without space for areas depends on the others' archive, so one silent unit can stall its discards | Reading | Open. Dropping the silent member would let a discard make space, but would cost the next restore its exactness |
| A restore undid an `image delete` that had succeeded while no unit could archive it | One seed | As designed: the deletion is the remedy for a full archive, and its blocks are not zeroed before the members have it |

The injected full disk also rejects overwrites, which ext4 and XFS do not, so the archive of a sole unit stops there. Three tests of the client then wait.
A drained second unit made them pass, but that hid the wait, and was reverted.

With the [wait for the writers](../../docs/units.md#waiting-for-the-writers) on too, 39 of 100 seeds with restores needed an operator. In 15 no host had restarted: a restore drops the clients that a rebooted replica waits for.

## What the default needed

| Problem | Options | Choice |
|---|---|---|
| A discard waited while every member rejected overwrites | Fail it, which a guest cannot use to replace a rejected write; give the tests a second unit, which hides it; reply before the archive | None of those. It zeroes its blocks and keeps its extents, so there is nothing to archive. A label write before every discard cost a flush, and two tests took it for the discard's own, so it now follows only a fresh status with a full disk |
| A commit of a first write waited there too, and the reads behind it | Ask before each commit, which costs a round trip and leaves a race; fail the reply afterwards | The second. The client keeps its writes as for a rejection by the unit. It gets no layout of that file, since it would take overwrites of the unarchived extent for saved |
| A restore undid an `image delete` | Keep the exemption, since a deletion is the remedy for a full archive; wait | Wait. The remedy needs the deletion's effect, not its reply. A repetition that finds no image waits too, or it would confirm the deletion |
| A unit that was added beside silent members had the only current archive | A flag for `unit add`; no archive on it until a restore would find it | The second, which needs no operator if `config.toml` lists the unit. Otherwise changes wait until a member returns or is removed |
| The tests of the reuse log need a cluster without the archive | A setting; a binary of 0.3.0; a protection of the `mutation` build | The last, so that no released binary can turn the archive off |
