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
