# The client's state machine, and its other request shapes

## Problem

A file's writes must cost about a microsecond, yet any of them can meet a recall, a lost iSCSI session, a fence, an expired lease or
a leader change. Handling each pair of those separately would not be checkable.

## Decisions

These were argued, not measured.

| Decision | Rejected alternative, and why |
|---|---|
| One mutex per file and no goroutine. Whatever blocks is a *step*, one at a time, after which the request is examined afresh | A goroutine per file costs a wake-up per request. Concurrent grants and returns need the stateid ordering rules of RFC 8881 §12.5.5.2. The price: requests queue behind their own file's allocation |
| A read of retained data goes to the unit, ORDERED behind those writes | An overlay from memory needs a keyed command anyway (safety rule 12), so it would save no round trip |
| After a fence, retained writes are replayed through the server | A direct replay needs LAYOUTGET, which a pending recall refuses while the recall waits for the replay. It also cannot work when an unreachable unit was the reason |
| Mediated writes complete only when they are durable, except [an image's overwrites](mediated-io.md) under a layout | Holding all of them is faster, but without a layout no recall comes to save them before a takeover |
| The key is retired for an unreachable unit only if the leader reaches that unit | Otherwise one paused unit makes every host fence itself |

## Bugs that the design did not prevent

- A WRITE names no key. A replay that was delayed across a second fence could run under the third key and overwrite another host's
  saved data in an ordinary file. Found by reading. The next key now waits for such replays.
- A layout from the companion program has no stateid until the next LAYOUTGET, so a file closed right after a replay kept it. Found by
  the model test under fences.
- Leader discovery bound the back channel to every probe connection that found a leader, including ones that it then dropped. That is
  the likely reason why two healthy hosts missed their recalls in a loaded run and were fenced.
- Only the configured servers were probed, so clients hung once an added server led. Found on separate machines.
- A login at a silent primary waited out its timeout although the mirror had been promoted: a 4.2 s pause. With the login abandoned at
  the promotion, and the timeout cut from 1.5 to 1.2 s, the longest sync was 2.39, 2.20 and 2.41 s.

## Speed of other request shapes

Three alternating runs each of `fencefs bench --workload curlew-saturation --unit-dir /dev/shm --set units=4`, with no rate cap,
migrations or extra allocations, on an 8-core AMD EPYC virtual machine that ran nothing else. Units were on tmpfs.

| Change | Workload | Measure | Before | After |
|---|---|---|---|---|
| Look for overlaps only among unacknowledged writes, at most 128 | 4 hosts, 4 images of 256 MiB, a sync a second | thousand writes/s | 393, 387, 394 | 1072, 1184, 1103 |
| | 55 hosts, 1,000 images of 4 MiB, a sync a second | thousand writes/s | 643, 744, 715 | 699, 667, 671 |
| Raw system calls under the NFS connection | `--mediated`, 55 hosts | host CPU per write, µs | 62, 58, 59 | 44, 46, 45 |
| | | thousand writes/s | 41, 45, 45 | 50, 49, 50 |
| Allocate a quarter of a sequential run ahead of it | 2 hosts fill empty images with 1 MiB writes | MB/s | 1332, 1664, 1398 | 1437, 1666, 1453 |
| | | server CPU per write, µs | 1071, 966, 1209 | 403, 337, 459 |

The first two changes were in one build, but lie on different paths. The linear search for overlaps had been estimated at under 1 µs
per write; it cost over 6. Allocating ahead was meant to raise throughput and did not, with a Raft commit this cheap. It stays for the
servers' CPU time.

## What remained slow

Reads, and writes with a sync each, took one round trip and 30 to 40 µs of CPU time per request. With one 1 MiB discard per 20 writes, each
freed through Raft and allocated again, the cluster did 36,000 to 52,000 requests/s against 620,000 to 890,000 without.
[request-shapes.md](request-shapes.md) continues from there.

## Splitting the inode

`inode` had grown to 58 fields. Its mode was spread over three flags, an error and a deadline, which ten files changed, and its rules
could only be tested against a running cluster, in 90 s. It now has 35 fields, and orders requests and does I/O for these packages:

| `client/internal/` | Holds | I/O |
|---|---|---|
| `writeback` | The log's positions, batches, waiters and layout updates, and `State` | None: it builds commands, and is told their results |
| `layout` | The extent cache, the plans of LAYOUTGET, and deferred discards | None |
| `session` | The key's epoch, logins, flush receipts, and a file's links to units | Yes, but it cannot reach a file |
| `retry` | Which errors are transient, and the back-off | None |

- **`State` is a route times a phase,** not one enumeration. The route (direct, mediated, rejected) and the phase (running, replay, regrant) change
  independently, so a flat list has nine values and each transition three cases. Steps also read the route without the mutex while a failed command changes the phase.
- **A restore's invalidation stays on the inode.** As a phase it would stop flushes and repeat finished reads, which is a change of behavior.
- **Waiters stay in their batches,** through a type parameter. One queue ordered by log position was rejected: a rewrite of the log renumbers the records while syncs wait.
- The number of methods hardly fell (186 to 179). Most are steps, which call the server. Moving them needs an interface as wide as the inode.
