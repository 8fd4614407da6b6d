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
