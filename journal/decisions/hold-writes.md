# Holding writes until their sync

## Problem

One socket write per 4 KiB write costs about 45 µs of the machine in the roofline probe, and the budget is 8 µs. A guest does not
send its flush until its writes have completed. So the client can batch only if it completes a write before it has sent it.

## Method

Both designs are in the code: `Config.HoldTimeout` is 200 ms, or negative to send at once. Three alternating runs of 4 s each on an
8-core AMD EPYC virtual machine that ran nothing else, units on tmpfs, all data verified:

    fencefs bench --workload curlew-saturation --unit-dir /dev/shm --hold-timeout=200ms|-1ms \
        --set hosts=55 --set units=4 --set images=1000 --set allocations_per_minute=2500

| Workload | Measure | Hold | Send at once |
|---|---|---|---|
| Closed loop | thousand writes/s | 562, 564, 511 | 304, 290, 304 |
| | host CPU per write, µs | 8.2, 8.1, 8.7 | 16.6, 16.9, 16.1 |
| | unit CPU per write, µs | 4.2, 4.2, 4.4 | 7.3, 7.3, 6.9 |
| `curlew-peak` at 100,000/s | sync p99, ms | 3.2, 9.7, 9.6 | 42, 45, 182 |
| 2 hosts, depth 1, a sync after every write | thousand writes/s | 13.4, 9.3, 13.6 | 10.9, 9.8, 12.6 |
| | sync p50, ms | 0.13, 0.14, 0.12 | 0.10, 0.11, 0.10 |
| 2 hosts, 2,000 writes/s, a sync per 8 | sync p50, ms | 1.15, 1.21, 1.20 | 0.82, 0.85, 0.81 |

The last row includes about 0.57 ms by which the load generator's timer fired late, on both sides.

## Choice

Hold: 1.8 times the throughput. It costs a lone sync about 0.03 ms after one write, and 0.35 ms after eight on an otherwise idle
machine, because the data travels with the sync and not before it. Sending at once wins there, so it stays behind the switch.

Held writes share one ticker per client, not a timer per file. A write is sent at the second tick that sees it.

## Further batching that did not pay

Same machine and shape, in thousand requests/s. Identical runs differ by 10% or more there, so smaller differences mean nothing.

| Attempt | Workload | Without | With |
|---|---|---|---|
| Merge a file's syncs behind two outstanding flushes (commit 7921156, removed by the next) | closed loop | 598, 613, 556 | 537, 537, 532 |
| | one hot image | 270, 274, 289 | 200, 221, 284 |
| | one hot image, on disk | 71, 69, 95 | 54, 52, 59 |
| | a sync after every write | 193, 188, 195 | 168, 200, 309 |
| The same behind one flush | closed loop | 598, 613, 556 | 559, 544, 501 |
| Leave the socket write to a goroutine while the file has commands in flight | closed loop | 548, 578, 585 | 566, 602, 570 |
| | 4 KiB reads | 165, 157, 214 | 185, 194, 163 |
| | reads of one hot image | 79, 95, 85 | 59, 51, 52 |

Merging syncs was expected to win clearly, since the roofline probe gains from 8 to 32 writes per socket write. It lost. A likely
reason, not confirmed, is that delayed data has left the processor's cache by the time the kernel copies it. The one run at 309 came
while the runs beside it were also the fastest of their series, and was not repeated.

Deferring the socket write cut the host's CPU time per read of a hot image from 11 to 8 µs, but throughput fell: host and unit then
appear to take turns instead of working at once. A caller that has several requests gets that saving by passing them to one `Submit`.

## The copy

In a profile of 220 hosts, the socket write was 29% of a host's CPU time, the copy into the retention log 12% (0.85 µs per write), and
the rest of the client about as much again. The copy's destination is never in the cache. Two throwaway patches did not help:

| Attempt | Without | With |
|---|---|---|
| Logs carved from one arena of transparent huge pages (both sides with one outstanding flush) | 559, 544, 501 | 596, 527, 549 |
| Prefetch the next record's 4 KiB after each append, and skip the atomic store | 599, 679, 646, 668, 574, 606 | 614, 613, 696, 611, 608, 674 |

A first series, whose runs were a minute or more apart, showed the prefetch 20% ahead. Back to back, the gain vanished.
