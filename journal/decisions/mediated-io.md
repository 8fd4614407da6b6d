# Mediated I/O is write-through

## Problem

A client without a layout, or without a route to a unit, writes through the leader. Those writes must keep the same
promises as direct ones, at no less than NFS-Ganesha's 158,000 writes/s.

## Options

| Option | Verdict |
|---|---|
| UNSTABLE writes that the server retains until COMMIT | Not built. It is a second retention buffer, and a failover loses it anyway |
| UNSTABLE writes with a verifier that changes with every lost unit session | Not built. One unit's restart makes every client resend, and a range could be granted to another host between a write and its resend |
| Every WRITE durable before its reply | Chosen |

Write-through is only affordable in batches. The consecutive WRITEs of a COMPOUND reach the coordinator as one call, and
leave as one socket write with one ORDERED flush per unit. An overwrite of committed extents needs no Raft entry. If stock
hosts are configured it needs one, because their caches follow the change attribute.

## Measurements

`fencefs bench --workload curlew-saturation --mediated --set hosts=32 --set images=128 --set queue_depth_per_host=64 --set
working_set_mib=1 --set duration_s=4`, 32 AMD EPYC cores shared with other work, units on tmpfs, server logs on disk.
Three alternating rounds; every run verified its data. The machine slowed down during the third. Units on disk were not measured.

| Servers | Saved writes/s | Server CPU per write |
|---|---|---|
| `GOMAXPROCS=4` | 123 k, 128 k, 95 k | 35-42 µs |
| `GOMAXPROCS=16` | 253 k, 265 k, 156 k | 42-49 µs |
| `GOMAXPROCS=16 GOGC=800` | 334 k, 243 k, 143 k | 31-40 µs |

The leader is CPU-bound and its profile is flat: system calls 24%, allocation 13%, the access check and extent lookup 13%,
TLS decryption 6%. `GOGC` saves CPU but did not reliably raise the rate, and would multiply the memory of a large extent
map, so it stays at its default.

The workload's own shape (220 hosts, 16 requests in flight over 18 images each) gave 39 k/s at 92 µs per write, in one run
with 4 processors on an overloaded machine. A mediated write completes only when it is durable, so at that depth an
image rarely has a second write to add to a batch. That shape misses the target.

## Three changes to the leader

These runs add `--set warmup_s=2`, drop the other shape overrides, and ran on 16 of the cores, which other work kept busy, so the leader has its default of 4
processors. Each row adds one change; every run is listed, and each verified its data. *Ganesha's shape* is that of its
158 k/s, which it reached on 26 cores without flushes: `--set hosts=16 --set images=16 --set units=4 --set
queue_depth_per_host=32`, uniform and uncapped, with no allocation or migration.

| Change | Ganesha's shape: k/s | Server µs per write | Workload's shape: k/s | Server µs per write |
|---|---|---|---|---|
| None | 98, 118, 104 | 38, 36, 32 | 25, 28 | 146, 132 |
| One access check per batch of overwrites | 92, 117 | 36, 37 | | |
| A 64 MiB heap ballast | 163, 182 | 27, 25 | 25, 25 | 146, 137 |
| The call's stack grown once | 146, 178, 199 | 24, 26, 23 | 31, 29, 31 | 118, 122, 116 |

Wrong guess: the access check was 11% of the profile, but sharing it gained nothing measurable. It stays because it
replaced two scans of the extent map by one. The ballast matters while the heap is small; with 220 connections it is not.

The workload's shape still missed the target, because each RPC carried about one write.

## The client holds an image's overwrites

The server stays write-through, and the batching moved to the client (572f5ad). It completes an overwrite once it is retained, as it does a
direct one, and a sync sends the retained writes in one call. That is safe under two conditions. The writer holds a layout, although it uses
no unit, so that a takeover recalls it and the recall saves the writes. And the extents are committed, so that a completed write cannot fail for
lack of space. First writes, partial sectors and ordinary files still complete only when they are durable.

[request-shapes.md](request-shapes.md) has the commands and the hardware: 16 cores, a leader with 4 processors, units on tmpfs.

| Change | Shape | Before: k/s | After: k/s | Before: server µs per write | After |
|---|---|---|---|---|---|
| Hold until the sync | Ganesha's | 262, 280, 275 | 362, 253, 358 | 16, 15, 16 | 12, 16, 12 |
| | The workload's, on shared cores | 37, 33, 29 | 69, 96, 68 | 80, 82, 89 | 40, 35, 39 |
| Hold for 1 s instead of 100-200 ms | Half of the workload's | 124, 135, 146 | 143, 166, 148 | 32, 29, 26 | 27, 23, 27 |

Wrong guess: holding was expected to give eight writes per call, and so several times the rate. At these rates most images take about a second to
collect eight, so the timeout sent them first. An early direct write shortens its sync; an early mediated one only adds a call.

## The flush counter's commit

Since 0.4.0, a write to a unit without a mirror in sync [logs its flush counter](wait-for-writers.md). These runs have Ganesha's shape with `duration_s=1.5 warmup_s=0.3` and single replicas on tmpfs,
on a VM of 32 AMD EPYC cores that ran nothing else. Each cell has three runs, in thousand saved writes/s. The rows of a group alternated on one VM.

| Build | Servers' logs on tmpfs | On a disk | On a disk, with `wait_for_sync=true` |
|---|---|---|---|
| 0.3.0 | 125; 127; 129 | 121; 127; 125 | |
| With the commit | 78; 79; 80 | 67; 69; 70 | |
| Without it, which is unsafe | 122; 123; 123 | 121; 123; 120 | |
| One entry at a time for all waiting writes | 76; 76; 79 | 69; 67; 69 | |
| *Second group:* with the commit | 74; 84; 82 | 59; 75; 67 | |
| Queued syncs move behind the overwrites between them | 83; 88; 84 | 72; 73; 73 | |
| *Third group:* 0.3.0 | 120; 125; 128 | 115; 125; 120 | 100; 109; 104 |
| **One call confirms all syncs that wait for it** | 126; 133; 127 | 100; 102; 101 | 38; 39; 37 |

So the commit is the whole loss. Two guesses were wrong: that the number of entries matters, and that each sync made a call of eight writes. A trace showed calls of 31 writes, each followed by three syncs with nothing
to save. Each of those asked the server for its own proof, one after the other. A call now is the proof for every sync that waits when it starts.

**That recovers the rate only for a guest with several syncs in flight.** One that waits for each sync still pays a commit for it, and saves 37% of 0.3.0's rate with the logs on a disk.
A write to an ordinary file, or beside a Linux mount, has a `FinishWrite`, which now carries the counter and so saves one entry. That was not timed. The check of an interrupted write logs its own flush's counter.

| Not built | Why |
|---|---|
| Confirm the log once for each connection and unit session, not before each write | A reverted leader whose connections were idle since its snapshot could write for a host that has been fenced since |
| Log the counter during the flush | After a power loss of both, a current disk that had not finished that flush would look old |
| Give the receipt to the client, as a direct write does | It would remove the commit, but `WRITE` has no field for a receipt, and the evidence would end with the host |
| Let the confirmation before a write ignore entries that have only counters | It now waits until the slowest server has synced other writes' counters. The gain is not measured |
