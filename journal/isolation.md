# Limits, floods and rebalancing

Figures are single runs of 4 s on 32 cores that ran builds meanwhile, with two mirrored units on one virtual disk (ext4) and fio's NBD engine.
The neighbor writes 4 KiB and syncs. The flood writes 128 KiB sequentially at depth 64 and never syncs. The variants were not alternated.

## Floods

A write completes once it is retained, so a flood keeps 16 MiB queued, and a neighbor's flush waits for all of it.

| Variant | Neighbor's sync p50; p99 in ms: alone | Flood on its host (MiB/s) | Flood on another host (MiB/s) | Lone flood, MiB/s |
|---|---|---|---|---|
| No fair queueing | 1.2; 4.8 | 7.6; 70 (538) | 13.3; 50 (478) | 499 |
| Rounds in the unit | 1.2; 6.8 | 3.1; 17 (711) | 4.2; 23 (619) | 677 |
| **Rounds in the unit and the client** | 1.6; 6.8 | 2.6; 8.7 (154) | 5.0; 26 (568) | 796 |

The target is twice the usual p99. It is met on one host, where the flood pays with most of its rate, and missed across hosts. Probably the unit's
window grows too large: it is checked only after each receive buffer of 512 KiB, so the round that measures the smallest window is too long.

Rejected by reasoning: deficit round-robin among requests, since a log flushes in order whatever the order of admission; and a window that always
applies, which would cap a busy image that syncs every 8 writes. The check costs an uncontended request 8 ns (`BenchmarkUncontendedRequest`).

## Limits

200 IOPS gave 202, 10,000 gave 10,082, and 50 MiB/s gave 50.5. The excess is the initial burst.

## Rebalancing

[Chasing latency](load-balancing.md) failed, so this planner uses fill and a six-hour mean of the load, and runs only on request.
Wrong guess: take the move with the largest gain. That selects the busiest images, and left a new unit with 1.06 of the mean load and 0.37 of the
mean fill. Dividing the gain by the move's size selects images whose mix matches the imbalance.

Batches of 32 MiB stalled the guest half of the time. With batches sized by their stall, moving 256 MiB there and back took 9.2 s. In the first 3.6 s of that, the guest's longest write took
75 ms, and a neighbor's sync p99 was 7.4 ms against 6.8. The price is up to eight times as many records in the reuse logs.
Copying before the recall would shorten the stall further, but needs to know which blocks the guest has changed since.
