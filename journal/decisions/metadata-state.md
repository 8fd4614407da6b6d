# Metadata in memory, at 50 million extents

## Problem

The state must hold 50 million extents, be snapshotted without stopping Raft, and hand off a
fragmented 2 TiB image as fast as an empty one.

## Choices

- **Copy-on-write B-trees of value rows, with an undo log.** A snapshot starts in 40-50 µs, and a command can fail at any
  point without a validation pass of its own. State in Pebble was not built: the simulator could not have run it.
- **A layout is byte ranges, and provisional extents have their own table.** A return or a fence never walks committed extents.
- **The state machine releases a fenced layout when the units of its own file have confirmed.** That is safe, because the fenced host
  knows no address of that file on any other unit. But a run with 220 hosts showed a slow unit preempting after a takeover's first write,
  against the promised order. So the leader now delays the confirmations until every unit in service has preempted, for at most a lease.

## State machine alone

`go test ./internal/metadata -run '^$' -bench Scale -scale-extents 50000000` on an idle 8-core AMD EPYC VM, range of
three runs: 1,100 clients, 64 units, 20,000 images, one of them 2 TiB and filled in random order.

| Measure | Result |
|---|---|
| Live heap; snapshot size | 49 and 18 bytes per extent |
| Write a snapshot | 3.7-5.9 s |
| Read it (before the two-pass load below) | 12.6-18.2 s |
| Allocate and commit one extent | 38-45 µs, so 100,000 a minute take 7% of a core |
| Commands of a handoff of the aged image | 65-74 µs |
| Fence of 400 layouts, confirmed by 64 units | 10.1-10.6 ms in total |
| Consistency check | 9.4-11.9 s |

## Real processes

`go test ./test/scale -v -timeout 0 -bench .` on the same VM, with everything on its ext4 disk: 3 servers, 64 units,
20,000 images, 50.5 million extents, and two hosts. The 2 TiB image has 524,288 extents over all units. The other images
have unwritten 4 KiB extents, which cost the servers the same as large ones. There is no other load.

| Measure | First run | Second run, with snapshots by apply time |
|---|---|---|
| Resident memory per server, populated | 6.3-6.4 GiB | 6.2-6.4 GiB; 2.7 GiB after a restart; 5.0 GiB on the leader after `check` |
| `image list` | 378 ms | 379 ms |
| 400 handoffs of the aged image: p50, p99 | 9.3, 17.7 ms | 5.8, 7.9 ms |
| `host fence` until another host has saved a write | 79 ms | 69, 80, 114 ms |
| Leader paused until a handoff succeeds | 1.10 s | 1.15, 1.15, 1.07 s |
| Server restart until healthy | over 90 s (the run ended there) | 21.8, 21.9, 21.9 s |
| Empty server until healthy | | 22.0 s |
| `check` | | 15.5 s |

A third run, at commit 46b35ea on 16 cores of a 32-core EPYC with everything on its ext4 disk, added the takeover of the aged image from a
silent host: 2.05, 2.05 and 2.02 s, of which 2 s is the recall timeout. Its other figures are in [performance.md](../earlier-figures.md#scale).

## What went wrong

- **Restart took over 90 s.** Snapshots were triggered by log bytes alone, and a short command can allocate hundreds of
  extents, so a restart repeated minutes of work. A snapshot now also follows 20 s of apply time.
- **Freeing the aged image took 2-3 s**, which in one command would outlast the election timeout. Deletion, shrinking
  and deallocation now free 512 extents per command; the longest step took 5.9 ms.
- **A restored state was larger than the live one.** Appending sorted rows leaves B-tree nodes half full. Loading every
  other row and then the rest cut 70 bytes per extent to 36, and raised the time for 10 million extents from
  2.4-2.6 s to 2.9-3.2 s (three runs each, on a 32-core machine shared with other work).
- **A full pool could answer "wait for zeroing" instead of `ENOSPC`** when a request had several holes. The property
  test against a per-block model found it.
