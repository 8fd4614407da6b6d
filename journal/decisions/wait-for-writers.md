# The wait for the writers

## The problem

A rebooted replica without a mirror gave the hosts 0.9 s to show that its disk was old. A slower host exposed it only after it had saved other writes, so that each disk lacked one
(`old_disk_write_keeps_quarantine`). The archive made that worse, since it writes to a disk without any guest. A first version of the wait was off by default, because it needed an operator far too often:
in 39 of 100 seeds with restores, and after every restart of an agent beside a rebooted unit.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Which disk is unproven | The leader has not reconciled the process; the runtime directory has no acknowledged flush | The second. A rebooted secondary was reconciled as such before its promotion, which skipped the wait whenever the status poll came first |
| How a restarted agent reports | An identity of the receipts in the metadata, as for retained writes; the receipts name their key | The second: a mapped file holds the receipts and the last key. The next key is issued only after the report of the previous one, so one key suffices. A rejoin uses the same path |
| Where that report goes | The leader's memory, repeated in each heartbeat; the log | The log, as a flag on the pending fence. The successor may die too |
| How a return reaches the log | `lrf_body`; the leader asks the unit; a heartbeat before the return; a call of its own | A call of its own. RFC 8154 requires an empty body, the unit may be down, and a failover can separate a heartbeat from the return. It cost a Raft commit, so from cluster version 8 the receipts are in the return's compound and entry ([ten-times](ten-times.md#the-commits-of-a-handoff)) |
| How a fence reaches the log | A separate record; a field of the confirmation | The field, so a takeover takes no longer. The preempt's response has the counter |
| Trust, by a peer or an operator | The leader's memory; a flag on the unit; the process id in the log | The process id. A flag would have to be cleared before the unit serves, or it would outlast the next reboot |
| After a restore | Wait; end the wait | At first, end it, since receipts are signed per history. That lost writes: see [below](#after-a-restore) |

The fault tests have an operator, `internal/bench/writerwait`, who trusts a disk only if every awaited host has lost power. Any other wait must end by itself.

## Third-party units

They issue no receipts, so a copy from after the last stamp was served if its writer had died or lost its layout (`third_party_rollback_between_stamps`).

| Question | Options | Choice |
|---|---|---|
| How a restart shows | Any lost session; the power-on unit attention; a lower PRgeneration | The last. Every failover loses the sessions, and targets report that attention on new sessions too. The restart is logged before the first registration, which raises the generation again |
| Who reads the saved writes back | The host, which has that code; the leader | The leader. A host that may log in may also write, before the other hosts have verified, and a stamp on the old disk would refute the right one |
| How an idle host learns of it | Its own session; a heartbeat's status | The status. An idle session does not notice a power loss |
| A return or a fence | Wait for a stamp; log the writer until a stamp covers it | Log it. The target may be down, and a takeover must not wait for a flush. Only the reply to a return waits, for up to 1.2 s |
| A host finds a write missing | Fail its files, as before; keep the unit out of service | The second, since the right disk may exist. `recover --apply` does not override that evidence; `unit recheck --trust-disk` does, and the host then fails its files |
| A layout ends during the outage | The operator; the host keeps the writes of its last 1,024 ended layouts | The second, or every migration beside a stopped target would need an operator. A difference there is no evidence, since the next holder may have made it |

Two versions of that record passed an old disk, because an empty record counts as verified: a return dropped the writes before it saved them, and the empty record of a first take hid a later one.
With the archive, a relocation no longer wrote a record that dated its third-party target, which made `TestThirdPartyUnitWaitsForItsCurrentDisk` fail under load. It now advances the stamp before its commit.

## What a model tester found

It read the code behind each witness, scripted the breaks below, and ran about 370 new seeds of `test/cluster`, of which none failed.

| Break | Cause | Fix |
|---|---|---|
| An old disk hid a saved write through the server, a zeroing, or a relocation's copy, if the leader died within a second | No host has a receipt of the leader's flushes, and the leader logged counters once a second | It logs its counter before such a write succeeds, unless a mirror is in sync (`TestOldDiskCannotHideAWriteOfTheLeader`). A snapshot's flush takes the same path |
| An agent's orderly stop beside a guest, and then a reboot of host and unit, needed the operator | The agent synced, but kept its layouts, and the reboot erased its receipts | It returns them after the final sync. Retiring its key would log the counters too, but the client would take a new one at once |
| `fencefs up` never came back after that, or after a power loss | It started the agents only once the units served, and those waited for the agents | It starts an awaited agent first. If that has no runtime directory, no witness can exist on the one machine, so it trusts the disk |
| A restore from a sole unit's old disk lost a saved write with no flag and no note, while its writer ran | The restore ends the wait, and asks no host | It was in the fault model, but a surviving host has the evidence: see [below](#after-a-restore) |

## What a model tester found on third-party units

Each case ran against a standalone unit, and has a test in `client/target_restart_test.go`. The first four put an old disk into service.

| Case | Cause | Fix |
|---|---|---|
| A write through the server | Only the next periodic stamp covered it | It is answered once the log has a later stamp from the same session. Concurrent writes share one. Checksums in the leader's memory would not survive a failover, and a logged "has written" would make every restart need an operator |
| A rejected write | Its replay through the server dropped the host's whole record | The record stays, since each write has already dropped its own sectors |
| A write that changes one sector of a block | The host presented two sectors of each write | It also presents its newest writes whole, up to 1,024 sectors for each file and unit. The leader reads each block once |
| A striped image with one busy unit | Its writes evicted those to the other unit | The limits apply to each unit |
| Two hosts that overwrite each other needed an operator after 5 of 8 ordinary restarts | The next holder overwrote the evidence of an ended layout before the stamp | A write grant and a write through the server wait for that stamp too, for up to 1.2 s. Then 0 of 125 restarts did. A first version did not wait while the leader had no data session yet, which is so right after a restart |

So a takeover on a third-party unit now waits for a flush. A write across two extents was a wrong guess: it becomes two records.
Restarts under direct writes, writes through the server and discards needed no operator in 8 rounds each, and took 0.2-0.6 s on a busy machine. The cost of the stamp for each write through the server is not measured.

## After a restore

| Question | Options | Choice |
|---|---|---|
| When the hosts are asked | A flag for every rebooted replica; by `server restore`, before it switches the history; by the restored cluster | The last. The first makes an ordinary power loss need a flag, and the second needs a server without a log |
| How an earlier receipt counts | One key for all histories; the unit lists the histories that count | The list, because `--old-replica` must end the evidence. The leader signs such a receipt again, so nothing else changes |
| Who is awaited | The holders of write layouts; every client with a key | Every client. A grant is archived up to 10 s late, and the archive may be on the old disk |
| A client that the metadata lacks | Archive each join before its first grant; compare the units' highest key | Both. The comparison needs an operator, and was at first the only one, because an unbounded wait would stall a restarted agent beside a full or silent archive. See below |
| A host that has rebooted | The operator, as in an ordinary wait; its return | Its return. No witness can appear, and the operator has just run the restore |
| An in-sync mirror | It is a witness; it is not | It is not. The record of who is in sync comes from the same disks |

The comparison relied on every unit learning every key. Admission on demand ended that, and a model tester then lost a saved write beside three intact archives:
the leader was cut from them, a host joined and wrote to a fourth unit, and that came back on an old disk (`TestRestoreWaitsForAHostThatJoinedWhileTheArchiveWasSilent`).
One archive is not enough, since it can be the old disk, and every member would stall each join for a silent one. So a key waits for two, while two units are reachable and not stalled, and for at most 9 s.
That costs a join one flush, which is not measured, and up to 3 s beside a hung disk in a cluster of two units.

The first version passed the exposure and then lost an image. The right disk had a longer archive of the earlier history, which the leader overwrote because "a restore has read it". The unit now records how far that restore has read.
A second restore straight from the right disk makes a history that does not succeed the first one's, so the hosts refuse it. The disk must first join the running cluster, as `recover` advises.

## Stamps of the hosts

The checksums above were a sample. A guest that saved one change and then rewrote 64 unchanged blocks had its change rolled back unnoticed (`TestOldTargetIsRefusedAfterManyWritesThatChangeNothing`).
A full target that took a zeroing but no stamp lost it too (`TestOldTargetNeedsTrustAfterAWriteThatNoStampCovers`), and so did a restore (`TestOldTargetIsRefusedAfterARestore`).

| Option | Verdict |
|---|---|
| Checksums of every sector since the leader's last stamp | Unbounded in a server outage, and the next holder overwrites the evidence |
| Checksums back to a write that is known to have changed something | A host cannot know that without a read, and a sector can return to an earlier value |
| Each sync waits for the leader's stamp | Direct I/O would stop with the servers |
| A stamp within the data's own flush | A copy that is taken during that flush can have the stamp without the data |
| **A counter in a block of each key, written and flushed after each flush** | Chosen. It costs a write and a flush for each group of flushes, which is not measured |

The counter is an ordinary flush receipt, so heartbeats, returns and the file that survives an agent's restart carry it. That deleted the procedure that presented sectors, the list of ended layouts,
and the wait of each takeover for the leader's stamp. The blocks are those of the closed reuse log, so a unit of 0.3.0 needs no new space.

A stamp that the target rejects fails the flush, and the host repeats the write through the server. If the leader's stamp is rejected too, the log records an unstamped write, and a restart before the next stamp needs an operator.
Refusing that write would keep a full target from being emptied. A restore cannot tell whether a target has restarted, because its own registrations raise the PRgeneration, so it always waits.
