# Ordering conflicting requests, and the time of a handoff

## Problem

NFS answers a conflicting LAYOUTGET with "try later". A client then polls, which loses its turn and, with Linux, backs off
for up to 15 s. The targets are a handoff within 20 ms at p99, 100 ms in a storm of 400, and a takeover within 3 s.

## Design

Requests wait in the server and are woken by the return. One range lock is not enough. If a waiter kept the lock that
mediated I/O needs, a holder that must flush through the server could never return its layout. So there are two: a queue
for order, kept during the recall, and a hold for safety, kept only during an attempt.

One cycle remained: two clients that each wait for a reply before they answer a recall. A recall therefore cancels its
client's own queued requests on that file.

A recall to a fencefs host advances no stateid, and extents inside a held layout are listed without a Raft entry. The
first protocol had a separate TAKE_IMAGE before the LAYOUTGET; the LAYOUTGET now takes the image itself. That leaves two
Raft entries in a handoff, the return and the grant, which share one round (see below).

## Results

`fencefs bench` at the full shape with `working_set_mib=1`, 32 AMD EPYC cores shared with other work, units on tmpfs,
server logs on disk. Single runs.

| Workload | Writes/s | p50 | p99 | Sync p99 | Target |
|---|---|---|---|---|---|
| `curlew-handoffs`, earlier build | 1.0 M | 8 ms | 16 ms | 6 ms | |
| `curlew-handoffs` | 1.5 M | 11 ms | 84 ms | 78 ms | missed |
| One storm of 400 images | 1.5 M | 136 ms | 208 ms | 45 ms | missed |
| `host-death-in-storm`, takeover | 1.5 M | 2.00 s | 2.03 s | | met |

At 1.5 M/s the handoff tail is about the tail of the sync that ends it. A takeover is the 2 s of silence and little else.

## The storm

These runs have four storms of 400 images at 100,000 writes/s, on the same machine. Figures are p50 / p99 in ms.

| Guess | Change | Before | After | Outcome |
|---|---|---|---|---|
| The leader lacks processors | `GOMAXPROCS` 4 to 16 | 260 / 315, profiled | 222 / 289 | Within the noise |
| Garbage collection | `GOGC=1000` | 260 / 315, profiled | 281 / 319 | Wrong |
| A lock convoy | One lock acquisition per committed batch | 348 / 524, 323 / 466 | 247 / 344, 231 / 352 | Kept |

The last row was measured after a change to how the benchmark schedules its processes, so compare within a row only.

The CPU profile did not show the convoy. A block profile did: the Raft goroutine spent 1.8 s of one run waiting for the
state lock. Unlocking a Go `RWMutex` admits all blocked readers, and the next `Lock` waits until each has been scheduled.
On an 8-core VM, at a quarter of the hosts, the choice of lock hardly mattered (p50 of three runs each: per entry 214-226,
per batch 193-203, a plain mutex 222-285, readers that yield instead of blocking 250-266).

We then believed that the rest was spread evenly, but there was a second convoy. Half the shape on 16 shared cores, three storms at 50,000 writes/s:

| Change | Before | After | Outcome |
|---|---|---|---|
| 8 processors for the leader; the checker's probes delayed | 178 / 252 | 151 / 237; 149 / 224 | Little, so not CPU |
| The contention mutex is sharded by file. Its holder waits for the state lock, and requests had waited 135 s in total for it | 189 / 256 | 153 / 210, 136 / 187 | Kept |
| One LAYOUTGET from offset 0 takes the image and lists its extents, instead of two that queue for the file | 153 / 210, 136 / 187 | 104 / 134, 111 / 155 | Kept |

The block profile now shows no lock. The leader is bound by CPU, about a fifth of it in socket writes.
Not tried: one recall message for many files.

## One Raft round

Timestamps at each stage of a lone handoff showed two Raft rounds of 2.2 and 2.3 ms at the median; the tail came from the four times that a host
must be scheduled. In a storm at the peak the same rounds took 28 and 34 ms, and the leader spent 0.7 ms of CPU per handoff, with a flat profile.

A combined entry would have changed the log format. Instead the leader proposes the waiter's grant right behind the return, without waiting for
the return to commit. The state machine checks the grant again, so it fails if the return does.

Half the shape on 16 cores, storms on an idle cluster, server logs on tmpfs, three alternating rounds. Each row includes those above it.

| Change | p50 / p99, ms | Outcome |
|---|---|---|
| None | 63 / 85, 68 / 92, 71 / 98 | |
| Lease expiry does not clone the client table | 68 / 94, 68 / 93, 65 / 101 | No gain, but less code |
| A handler grows its stack in one step | 59 / 82, 55 / 83, 69 / 108 | A twentieth of the leader's profile |
| The grant follows the return in one round | 56 / 85, 50 / 81, 55 / 90 | Kept |

Lone handoffs at 600,000 writes/s went from 10.2 / 35, 10.4 / 33 and 10.9 / 41 to 8.5 / 235, 7.4 / 28 and 7.6 / 32. We did not find the cause of the 235.

## Server CPU

On the 8-core VM the three servers together use 0.2 cores when nothing is allocated or moved, and 1.6-1.7 at Curlew's 167
allocations a second. At that rate each Raft round carries about one entry, and pays for three `fdatasync` calls and their
thread wake-ups. Raw sockets under TLS changed 1.72, 1.64 and 1.69 cores to 1.46, 1.56 and 1.66, and did nothing for the
storm. Delaying proposals to batch them would save more, at the cost of handoff latency, and was not built.

Half of all Raft messages only advanced a follower's commit index. Dropping those, and holding the log writes that only record that index,
took the servers from 1.49 and 1.47 to 1.30 and 1.34 µs per write at half the peak. The first pair includes a debugging counter; without it the figure was about 1.4.

Limiting the leader to one or two unacknowledged appends per follower should batch a storm's entries without a timer. It saved no CPU. Half the shape at
700,000 writes/s, storms of 400, beside other work; three alternating rounds:

| `MaxInflightMsgs` | Handoff p50 / p99, ms | Server CPU per write, µs |
|--:|---|---|
| 512 (kept) | 78 / 153, 51 / 85, 56 / 81 | 2.4, 2.1, 2.1 |
| 2 | 67 / 104, 84 / 131, 84 / 115 | 2.2, 2.3, 2.2 |
| 1 | 104 / 170, 86 / 143, 64 / 95 | 2.3, 2.4, 2.2 |

At the full shape on a VM with dedicated CPU weight, release 0.1.0 alternated with f781943 on the unchanged `curlew-handoffs`: p99 went from 27.3, 26.2 and
19.1 ms to 15.7, 17.6 and 18.4 ms. That includes every change between them. The storm still misses its 100 ms. In a profile of the three servers during storms on a
nearly idle half shape, system calls take 28% and thread wake-ups 16%, against 8% for NFS operations and 6% for the state machine.
