# Bounded work

## Problem

Independent checks of 0.2.0 stopped all servers from one client, in six ways. One LAYOUTGET allocated 4 M extents inside a Raft entry
before its limit refused it, and killed the servers again at each replay. The restart of a client with 16,000 opens and locks was
quadratic. Names, extents and unread replies had no limit, and a stock client's ranges outgrew the unit's control message.

## Audit

`go test ./internal/metadata -run xxx -bench WorstCommands -benchtime 3x`, one run on 32 cores shared with eight other jobs, in memory.
The times include the copy-on-write of a fresh clone. Rows without a time were bounded by reading only.

| Command | Worst cost in 0.2.0 | Bound now | Measured |
|---|---|---|---|
| GetLayout | One step per stripe or free run of `loga_minlength` | 4,096 new extents, 16,384 scanned | 22 ms |
| PrepareWrite | 65,536 extents per 256 MiB, any number per round | The same; ALLOCATE halves its step | |
| CommitLayout | Every extent under its ranges | 262,144 scanned, and the provisional extents of a host | |
| Deallocate, DeallocateStep, SetAttributes, ResizeImage, ReclaimFile | 512 extents, but any number per round | The same, within a budget per round | 2.4 ms |
| ReturnLayout | All provisional extents; ranges without limit | 16,384 to 20,480 provisional extents per host; no split at the limit | 49 ms |
| ExpireClient, DestroyClient, CreateSession, ExchangeID, RemoveHost | Opens times locks | Linear in 65,536 opens per host, plus a fence | 160 ms |
| BeginFence, RenewKey, FenceHost, ConfirmFence, ActivateUnit | 262,144 layouts per client; each claim quadratic in its ranges | 32,768 layouts and 1 M ranges per host | 287 ms |
| OpenFile, CloseFile, LockRange | A scan of the file's state | The same: 65,536 rows per host, within the budget | 1.4 ms |
| Remove, Rename over a file | With force: opens times locks | Linear in the file's state | |
| Rename of a directory | Its depth | 4,096 levels, within the budget | |
| Create, Link, CreateImage | Constant, but memory without limit | 524,288 names per host | |
| The attachment and ownership commands | 1,024 attachments of one image | The same; 131,072 per host | |
| BeginRelocation, EndRelocation, BeginTerm | 8,192 moves per batch; BeginRelocation scans the file's extents | Unchanged; only the leader and the operator propose them | |
| MarkZeroed, RecordFlushCounters | One record; one row per unit | Unchanged | |
| RemoveUnit | Every extent of the deleted files, and a scan of all files | 16,384 extents, except those of files that still have a layout | |
| All others | Constant, or one pass over the units or hosts | Unchanged | |

Queries hold the same lock. SEEK now releases it every 512 extents, and a stock read layout is estimated before its range is scanned.

## Decisions

**Usage is derived, not stored.** Counters in the host's row would need an update in every command that touches a row, a
migration, and a format change; one missed path would drift for good. Table observers add and subtract each row instead, also during a
rollback, and a snapshot is recounted when it is loaded. `check` compares the two. Only the creator of a name had to be stored.

**No generic step budget in Apply.** Aborting any command after N row changes is simple, but a fence or an expiry must never fail.
Such commands are bounded by limiting what they can find, and the others by an estimate in the one function that proposes.

**A panic fails only its command.** It is deterministic, so all servers roll back alike. An entry that cannot be decoded still stops the server.
At first a panic from a hardware fault made one server skip an entry, and a follower did not even log it. Now the command is executed twice, and a
server stops if only the first execution panics. A lasting corruption of one server's memory still panics twice, so each server logs and counts its panics.
Comparing a digest through the log was rejected: if the leader is the faulty one, that entry stops both healthy followers, and again at each restart.

**A guest is made coarse, not refused.** A hard limit on extents would fail writes that only the guest's trim pattern caused. The first
formula allowed one extent per allocated MiB. It ratchets: allocate 1 TiB, spend the credit on holes, free the TiB, repeat. Counting only
extents below 1 MiB has no credit to earn. Growing only the stripe with the image's size was rejected too: it does nothing about trims.

**At the limit, provisional extents are committed.** They are zeroed, so that is safe, and it needs no error. It can leave a
preallocation allocated.

**A return that would split a full layout releases nothing.** An error would make the client believe that it still holds the range
and leave the recall unanswered. The server may always assume more than the client holds, and then recalls the whole file.

**The budget is deterministic.** Throttling by measured apply time was considered. On a busy machine the measurement is mostly
scheduling noise, and a first burst would pass unthrottled.

**A drain leaves an unreadable block behind.** Copying zeros would turn an error into wrong data, and units have no command that marks a block
as bad. The drain moves the rest and names the offset.

**A recall's timer excludes a stall of the log.** A fence conditional on the layout helps only if the return is already queued. A holder
commits first, so during a stall it has not even sent the return. The leader times an empty entry instead, and grants another lease if that was slow.

## What failed

- Sharing the reply limit among a host's connections left the leader 604 MiB larger with 8 stalled connections. After the send timeout, the
  waiting calls still read their data. Failing them brought it to 358 MiB, of which at most 128 MiB is live.
- A limit of a few thousand opens per host and file would make scans cheap, but refuses workloads that 0.2.0 accepted.
- 65,536 layouts per host made a fence take 450 ms, so the limit was halved.

## Left

- Many hosts together can still exceed a server's memory: the limits are per host, and only clients and fragments have a total.
- Thousands of concurrent queries on a file with 65,536 opens can hold the state's lock for some hundred milliseconds (computed, not measured).
- Extents that come from a fragmented pool are not refused to an image. That needs headroom in placement.
