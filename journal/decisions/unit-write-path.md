# CPU per write on a mirrored unit

With the log engine on tmpfs, both replicas together took 27-31 µs of CPU per write in an open loop. A bare probe of the same path takes 20-24
at such rates, and 14-15 at saturation. The on-disk format did not change.

All figures are from a 32-core AMD EPYC VM that other work overloaded (load average 60-360), so **latencies mean little, and CPU figures differ by 10%
from one minute to the next.** Only figures in one row were measured together. The command is an eighth of Curlew at 600,000 writes/s, on four cores (`taskset`):

    fencefs bench --workload curlew-peak --unit-dir /dev/shm --unit-replicas 2 --unit-engine log --set hosts=32 --set units=2 --set images=500 \
      --set rate_ops_per_s=75000 --set allocations_per_minute=1250 --set migrations_per_hour=0 --set working_set_mib=1 --set warmup_s=5 --set duration_s=5

## The profile

We expected goroutine handoffs and the mutex per block to matter most. `perf` said otherwise: the cleaner 17%, mostly reads of whole segments into
memory that it mapped anew for each round; `pwrite` 11%; AES-GCM 11%; copies in user space 10%; and the runtime's monitor thread 6%, which each
ordinary system call wakes. With one processor per unit, a handoff is a switch between goroutines, and does not show.

## Each change by itself

Each row includes the earlier ones.

| Change | Units' µs per write, without | With | Carries over to a disk |
|---|---|---|---|
| Frames sealed in place, and a vector cipher | 30.4 | 27.3 | yes |
| A mapped log on tmpfs; the cleaner keeps its buffers, and on tmpfs reads only headers and live blocks | 27.3 | 21.5 | only the buffers |
| Index entries prefetched for the commit; the map of cached blocks shrinks after a burst | 20.2 | 19.0 | yes |
| No `fadvise` and a raw `statfs` on tmpfs; slices allocated once | 18.6, 16.9 | 17.0, 16.5 | no |
| Non-temporal stores into the mapping | 17.0, 16.5 | 17.1, 15.4 | no |

The last row is within the noise. Alone, that copy took 4.1-4.9 µs for 68 KiB, against 4.8-7.1.

## All changes together

Commit 52298af, against the same commit with the new `aesgcm`, `unit/mirror` and `unit/store`, alternating. No run had a violation. Saturation is `rate_ops_per_s=0`.
The disk is a shared virtio disk with ext4; those runs had eight cores, `warmup_s=3` and `duration_s=4`.

| | Units' µs per write, before | After | Thousand saved writes/s, before | After |
|---|---|---|---|---|
| tmpfs, open loop | 27.2, 28.2, 28.8 | 19.6, 19.8, 21.8 | 75, 75, 74 | 75, 75, 75 |
| tmpfs, saturation | 15.2, 16.9, 17.6 | 11.8, 11.9, 13.7 | 154, 156, 149 | 203, 211, 182 |
| Disk, saturation | 33.5, 29.4, 31.0 | 28.2, 23.3, 24.5 | 136, 154, 151 | 141, 191, 166 |
| Disk, saturation, 512-byte writes | 132, 122 | 90, 89 | 23, 26 | 46, 49 |

In the open loop, sync p99 went from 134, 145 and 373 ms to 17, 15 and 19, and the hosts' CPU rose from 13-15 to 16-18 µs, probably because hosts that wait less batch less.
The goal of 10 µs at saturation is missed. The 512-byte writes gain because the secondary now announces its next writes to the store, which reads their blocks in parallel.
An earlier pair of disk runs, under a heavier load and before the last changes, gave 89 and 82 thousand before, and 119 and 73 after.

## The cipher

`crypto/tls` seals 16 KiB at a time and copies each byte on both sides, and its AES-GCM handles one block per instruction. It accepts no other cipher,
this kernel has no kTLS, and OpenSSL would need cgo. So TLS now only authenticates and exports two secrets, and `internal/aesgcm` has two short loops
in assembly, one for the key stream and one for GHASH. They are not interleaved, which is slower than OpenSSL's way, but lets `Open` verify before it
decrypts. `go test ./internal/aesgcm -bench Seal`, one run: 3.8 µs for 32 KiB against Go's 14.3, and 0.24 µs for 32 bytes against 0.12.
The tests compare it with `crypto/cipher`; no cryptographer has reviewed it or the frames.

## New pages

On a quiet machine at full size, the mapped log still fell behind at 400,000 writes/s, with 35 µs per write and up to 500,000 page faults a second.
The log grew to three times its live data at the rate of the writes, and a virtual machine's first use of a page costs far more than cleaning one.

While it has a victim, a log on tmpfs now grows by one segment for every 16 that it takes. Its limit is the same.

| Units' µs per write | Grows at once | One in 16 (chosen) | At most 1/16 of the time spent on new pages |
|---|---|---|---|
| While it grows: `working_set_mib=4 warmup_s=3 duration_s=4` | 25.5, 41.5 | 22.4, 20.8 | not measured |
| The command above, where growth at once ends during the warm-up | 20.1, 21.1 | 21.7, 21.2 | 22.6, 23.1 |

So it costs up to 1.5 µs in copies until the log has its size, which takes minutes. We expected the budget of time to be as fast as growth at once where pages
are cheap. It was not, perhaps because elapsed time on a busy core includes waiting for that core. It was not committed.

A round of cleaning on tmpfs never blocks, and Go polls sockets only when a processor is idle or after 10 ms. Rounds are therefore one segment unless the cleaner
is behind, with a pause between them. That is reasoned, not measured: the machine was too busy to show a tail.

## What failed, and what was not built

| Change | Units' µs per write (19.0 without) | Median sync, ms (1.9 without) |
|---|--:|--:|
| The committer and the sender yield before they take a batch | 19.4 | 2.3 |
| That, and at most one mirror send in 0.5 ms | 19.0 | 1.9 |
| That, and at most one in 1 ms | 18.4 | 3.7 |

One run each. A busy core batches by itself, so none was kept; they were a few lines each, and were not committed.

- **A batch API for the store.** The locks and their deferred calls are about 2% of the profile.
- **Sending checksums with the records.** Both CRC passes together are 3.5%, so it would save under 2%. It belongs with a mirror that ships sealed records.
- **A shorter queue in front of the mirror connection.** On loopback it does not build up below saturation, so we could not measure a change.
- **Fewer handoffs on a disk,** where a unit has several processors and each handoff wakes a thread.

What remains is 45% system calls (sends 22%, receives 12%, `epoll` 10%), 11% copies, 6% cipher and 3.5% CRC. Most of the first is paid per sync, not per write.
