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
| How a return reaches the log | `lrf_body`; the leader asks the unit; a heartbeat before the return; a call of its own | A call of its own. RFC 8154 requires an empty body, the unit may be down, and a failover can separate a heartbeat from the return. It costs a Raft commit |
| How a fence reaches the log | A separate record; a field of the confirmation | The field, so a takeover takes no longer. The preempt's response has the counter |
| Trust, by a peer or an operator | The leader's memory; a flag on the unit; the process id in the log | The process id. A flag would have to be cleared before the unit serves, or it would outlast the next reboot |
| After a restore | Wait; end the wait | End it. Receipts are signed per history, so no host can report, and every open file has failed with `ErrDataLost` |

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
| A restore from a sole unit's old disk lost a saved write with no flag and no note, while its writer ran | The restore ends the wait, and asks no host | None. It was in the fault model, but a surviving host has the evidence, so it is a known issue |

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
